# After a salvage, a Kafka partition stopped at many records of gateways that had not moved

- **Found by:** an independent test, by a model. The fix for [an earlier bug](kafka-lacks-what-a-salvaged-parent-lost.md) caused it.
- **How it showed:** With 20 MiB of such records in the lost time and round trips of 10 ms, kcat got nothing further, and no error.
- **Cause:** The edge fetched the child's whole copy of the partition, 64 KiB at a time, and filtered it. A splice had 5 s in all, and the next began at the same place.
- **Fix:** The child's replica filters, by `Fetch.Generation`. The 5 s apply to each read, so a splice goes on for as long as the cluster answers. kcat now ends in 0.8 s.
- **Cost:** None seen. A read that fails still sends the splice back to its last record, and searches and commits keep their own time limits.
- **Test:** `TestASpliceDoesNotFetchTheRecordsOfGatewaysThatStayed`. No test has a splice that lasts over 5 s.
