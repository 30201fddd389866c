# A Kafka consumer group that had read everything was shown as behind

- **Found by:** running `kcat -G -e` on a backlog, after a restart of all nodes and a split.
- **How it showed:** `consumers` gave some partitions a lag until the group's next run, and under an age limit called them `truncated`.
- **Cause:** A response with a partition's last record can stop short of the log's end, as it does at the end of a view. The next fetch reached the end and found no record.
  An edge moves such a client on only every 5 s, so it reported the client's own offset as the end, and the client exited. The position stayed before other partitions' records, and lag and losses are judged by the whole prefix.
- **Fix:** A client whose last response stopped short is moved on as soon as it reaches the end.
- **Also:** A client that had caught up, and stopped within 5 s of another partition's record, [left the same state](idle-kafka-partition-reported-a-false-loss.md).
- **Test:** `TestAKafkaGroupThatStopsAtTheEndIsPastOtherPartitionsRecords` in `test`, which fails without the fix.
- **Wrong guess:** That the split mattered. A change of primary is enough.
