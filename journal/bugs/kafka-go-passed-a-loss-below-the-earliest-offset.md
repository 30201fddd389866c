# kafka-go passed a loss below the earliest offset untold

- **Found by:** an independent test, by a model.
- **How it showed:** a reader sought to a saved offset whose records an age limit had deleted. It got those that remained, and neither its program nor the operator was told.
- **Cause:** kafka-go asks for the earliest offset whenever it connects, and moves a lower one up to that without a fetch.
- **Tried, and undone:** a client with kafka-go's default id was given 0 for the earliest offset, so that it fetched where it stood, and got the error. Another independent test found that a job in a container then never passed the loss. The edge remembers by client id whom it has told, and that id has the host's name, which is new in each run. Under any other id, kafka-go's question cannot be told from kafka-python 2.0's.
- **Fix:** that answer again, and a notice that its client has not used goes to the same program on another host. At first all hosts shared a notice, and an independent test, by a model, showed that the second was then not told.
- **Cost:** such a client sees 0 as the earliest offset. If one copy of a program ends at its error, another copy with the same credential is taken for its next run, and is not told.
- **With an id of its own,** nothing in its requests names the library, but its TLS hello differs from Python's: Go always asks for certificate timestamps. With that, a `ListOffsets` of version 1 before any `ApiVersions` is kafka-go's: `TestKafkaGoWithAnIDOfItsOwnIsToldOfALossBelowTheEarliestOffset`. A proxy that makes the handshake hides the difference.
- **Not chosen:** kafka-go's reader asks for both ends twice, and starts again from its own offset if the fourth answer is an error. That would reveal it too, but would fail a program that calls `ReadOffsets` and `Seek` itself.
- **Test:** `TestKafkaGoIsToldOfALossBelowTheEarliestOffsetAndGetsAllThatRemains` and `TestAKafkaGoJobPassesALossThoughItsHostIsNewInEachRun`.
