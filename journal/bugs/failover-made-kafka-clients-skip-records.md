# A failover made Kafka clients skip records

- **Found by:** an independent test, by a model, after `TestStockKafkaClientsGetEveryRecordThroughKills` had failed in CI.
- **How it showed:** just after the primary died, clients got `OFFSET_OUT_OF_RANGE` for good offsets. kcat jumped to the end, and missed 10 to 187 records that the log had.
- **Cause:** the door called an offset beyond the log if it was above the head in a read's answer. That head is the greater of one replica's commit number and a barrier's, which may be 500 ms old. Both can be behind a record that another replica has just served. One lagging backup is enough.
- **Fix:** such an answer only raises the question. The fetch then sends a barrier of its own, and refuses the offset only if that is below it. A commit is compared inside the log, and was sound.
- **Test:** `TestAKafkaOffsetIsNotOutOfRangeBecauseAReplicaLags`.
- **Cost:** one barrier for each fetch that meets a lagging replica.
