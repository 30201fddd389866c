# Kafka read the log between two splits of one group 30 times more slowly

- **Found by:** an independent test, by a model. The fix for [an earlier bug](kafka-lacks-what-a-salvaged-parent-lost.md) caused it.
- **How it showed:** With round trips of 10 ms, kcat took 50 s for 60 MiB, against 1.7 s with one split.
- **Cause:** A stream that had come to a split went on splicing while any later split lay ahead.
- **Fix:** It splices only until it is beyond the splits that its plain answer would have passed. kcat now takes 2.3 s.
- **Cost:** None seen. A stream whose place was refused as a lost history's still splices until the group's last split.
- **Test:** `TestKafkaDoesNotSpliceTheLogBetweenTwoSplits`.
