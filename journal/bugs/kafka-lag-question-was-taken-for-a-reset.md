# A Kafka program's question about its lag was taken for a reset

- **Found by:** an independent test, by a model. No release had it.
- **How it showed:** at one discard, clients with default settings skipped 100 of 210 records, or got a false end and stopped with 100 of 200 unread. A client with its own offsets passed 50 lost records untold. A franz-go member that resets to the end lacked 105 of 145.
- **Cause:** every client got `OFFSET_OUT_OF_RANGE`, and the door answered its next question for an end with the offset at which it stood. [That question need not be the reset](../kafka-groups-and-losses.md#a-design-that-failed).
- **Fix:** that design was undone. A group's readers get no error, and both ends are always true.
- **Test:** `TestAKafkaPartitionsEndsAreTrueAtALoss`, `TestAKafkaReaderThatAsksForItsLagAtALossSkipsNothing`, `TestAKafkaClientWithoutAGroupIsToldOfALossAgainAfterAQuestionForEitherEnd`, and `franz-go-latest` in `TestStockKafkaGroupsGetAllThatRemainsAfterALoss`.
- **Cost:** [a seek back over a loss](kafka-seek-back-skipped-unread-records.md) and [a client with a reader's credential and id](kafka-client-taken-for-a-groups-reader.md) were open again. So was a reader that hangs up on its coordinator.
