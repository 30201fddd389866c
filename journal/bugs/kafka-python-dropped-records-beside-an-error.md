# kafka-python 2.0 and 2.1 dropped records beside the error at a loss

- **Found by:** an independent test, by a model. No release had it.
- **How it showed:** a member sought to its saved offsets in 8 partitions, over one discarded record. It never saw 60 of 120 records, and committed past them. After a first fix, 2.1.1 with an id of its own still dropped 400 of 8,404.
- **Cause:** its `poll` advances each partition as it gathers records, and drops them all if a later partition raises an error. Only version 2.3, which puts the error off, had been read and run.
- **Fix:** a client that may be kafka-python gets an empty answer in place of `CORRUPT_MESSAGE`, unless it has said that it is 2.2 or later. By that project's changelog, 2.2.0 was the first to put the error off. It names its release only on its first connection, which may be to another edge. So a later release is offered Fetch only up to version 9, and carries that mark to every edge. A credential that can read only one partition gets the error anyway. So does a client that asks for the versions on its fetching connection, such as aiokafka.
- **What failed:** never sending records beside the error. One `poll` also gathers what is left of earlier responses, and other edges'. That was how 2.1.1 lost its 400.
- **Rejected, by the clients' source:** a code that is only logged. 2.0 logs `UNKNOWN_SERVER_ERROR`, but 2.1 raises it, and sends the same Fetch if `api_version` is 0.11.
- **Run:** 2.0.2, 2.0.6, 2.1.1, 2.3.0 and aiokafka 0.10.0. No release of 2.2 could be had, nor a later one of 2.1.
- **The limit:** the older releases are not told, even with `auto.offset.reset=none`, as they were by 0.5.0. Every error that they raise can drop records, and `OFFSET_OUT_OF_RANGE` sends them to the end by default. The edge logs and counts the loss.
- **Cost:** nor is a later release told if both its `api_version` and its `client_id` are set, since it then fetches just as 2.1 does.
- **Test:** `TestPythonsKafkaClientsThatSeekOverALossSkipNothing` runs the interpreters that `HARROWGATE_KAFKA_PYTHONS` lists, which in CI are kafka-python 2.0.2, 2.1.1 and 2.3.0, and aiokafka 0.10.0. `TestKafkaPythonGetsTheErrorAtALossOnlyIfItDropsNoRecordsThere` and `TestAnOldKafkaPythonThatCanReadOnlyOnePartitionIsToldOfALoss` use the project's own peer.

**Checked independently, by a model:** By reading only. What is open holds for a fetch from several partitions: no request shows the reset policy, or what a `poll` has gathered.
