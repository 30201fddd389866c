# A Kafka client that drops the error at a loss may not be told again

- **Found by:** reading the code, by a model.
- **How it shows:** a client with its own offsets drops a prefetched `OFFSET_OUT_OF_RANGE`, as Java does at a seek. A client of its credential asks for the earliest offset. The repeated fetch then passes the loss.
- **Cause:** Sarama and kafka-go answer the error by asking for the earliest offset and repeating the fetch, and would loop if that failed again. kafka-go does so on a new connection, so the door goes by the credential.
- **Fix:** the repeated fetch gets [a second error](../kafka-groups-and-losses.md#an-error-that-causes-no-jump), which Java does not drop, and which kafka-go hands to its program. A client that goes back on its connection is told again.
- **The limit:** a program that ends with that error unseen, and comes back, [cannot be told from one that ended at it](../kafka-groups-and-losses.md#what-cannot-be-told-apart). The edge logs and counts each error.
- **Test:** `TestAKafkaClientWithoutAGroupIsToldOfALossAgainAfterAQuestionForEitherEnd`. `TestAKafkaClientThatEndedBeforeItSawItsErrorSkipsNothingAndTheLossIsCounted` shows what holds otherwise.
