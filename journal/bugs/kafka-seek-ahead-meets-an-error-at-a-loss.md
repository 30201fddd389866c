# A Kafka member that seeks ahead of its group gets an error at a loss

- **Found by:** an independent test, by a model. 0.5.0 has it too.
- **How it shows:** KafkaJS with `autoCommit: false` sought to an offset of its own. At a discard it ended with `POLICY_VIOLATION`, and lacked the 10 records that followed.
- **Cause:** a fetch from where its group cannot stand is [that of a client with its own offsets](../kafka-groups-and-losses.md), and gets `OFFSET_OUT_OF_RANGE`. KafkaJS resets by committing the end, which is refused because it passes unread records. Other clients go to the end by default.
- **Fix:** it gets [an error that causes no jump](../kafka-groups-and-losses.md#an-error-that-causes-no-jump), at which KafkaJS asks again.
- **Test:** `TestStockKafkaGroupsThatSeekOverALossSkipNothing`, `TestAKafkaReaderThatSeeksAheadToALossIsNotSentToTheEnd`.
