# Partly open: kafka-go passed a loss below the earliest offset untold

- **Found by:** an independent test, by a model.
- **How it showed:** a reader sought to a saved offset whose records an age limit had deleted. It got those that remained, and neither its program nor the operator was told.
- **Cause:** kafka-go asks for the earliest offset whenever it connects, and moves a lower one up to that without a fetch.
- **Fix:** a client with kafka-go's default id is given 0 for the earliest offset, so it fetches where it stands. On that connection a fetch of 0 stands for the true earliest offset. Otherwise a new reader would be told of every older loss.
- **Cost:** a program cannot learn the true earliest offset under that id. Outside a group, a reader of an idle partition that reconnects can now be [told of another partition's loss](kafka-client-told-of-another-partitions-loss.md).
- **Still open:** kafka-go with an id of its own. That question is the first request on its connection, and kafka-python 2.0 asks it in the same version. Answering 0 to both would take from the latter its only way to notice a loss.
- **Test:** `TestKafkaGoBelowTheEarliestOffset`, whose last part shows what is open, and `TestStockKafkaGroupsThatSeekOverALossSkipNothing`.
