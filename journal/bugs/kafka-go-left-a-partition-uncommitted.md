# A kafka-go group once ended the test of kills with a partition uncommitted

- **Found by:** a run of `TestStockKafkaClientsGetEveryRecordThroughKills`, by a model.
- **How it showed:** the group had every record, and one position stayed below the last.
- **Cause:** kafka-go queues commits across rebalances, and sends them under the new generation. A trace of the coordinator showed such a commit going back in 8 of 15 runs, each time from the partition's new owner.
  The member has read its offsets before that, so it commits no more if no record follows. The test itself did not fail in those runs.
- **Fix:** none in the edge, which gets the same request when KafkaJS seeks back, and must store it. The test now restarts kafka-go's members, and then requires all to be committed, as of every client.
- **A wrong guess:** that the commit came from a member which had lost the partition. Ignoring such commits was built, and removed after the trace.
