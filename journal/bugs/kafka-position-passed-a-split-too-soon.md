# A Kafka group's position in a split's child passed records that it had yet to read

- **Found by:** reading the code, by a model. An independent test, by a model, found the wrong lag.
- **How it showed:**
  1. The child deleted its gateways' records from before the split. The parent was then salvaged from a disk that lacked them, and the consumer group got none of them and no error.
  2. After such a salvage `consumers` showed no lag, though the group had yet to commit records that the child still had.
- **Cause:** Kafka reads the records from before a split in the parent's partitions. The position in the child passed them at the first fetch there, whatever had been read of the parent.
- **Fix:** The rule `KafkaFollowsParent`. The position in the child stays before the first record that is uncommitted in the parent. The group's offsets in the child's own partitions go ahead of it.
  - Twice a second each edge asks each child for such positions, reads the parent's, and tells the child (`kafkadoor/heirs.go`). That needs no client or coordinator, so it goes on after a consumer's last commit or an edge's death. The questions are not logged.
  - A position in the parent need not reach the split if it has no record before that. So the edge searches for its next record, through any splice.
  - If the parent's position goes back, the child's follows as far as it can still hold records. So the lag also shows if the salvage has lost the group's commits.
  - A grandchild follows each of its ancestors, for the stretch of log that each wrote. [A native reader's position is no such news](kafka-and-a-native-reader-skipped-across-a-split.md).
  - The rule only ever delays what happened before: the position is never above the group's offsets in the child.
  - No checkpoint has a new field. The rule applies to commands with a flag, so logs that format 8 already has replay as they did.
- **Not chosen:**
  - Telling the client instead. The child knows only that it has released something of the prefix, also when the group had committed it, and the records would still be gone.
  - Having the coordinator report at each commit. An idle partition's position moves without a commit, and a coordinator forgets a group after five minutes.
  - The lowest position of the credential's groups, which needs no new question. One group would then show another's lag.
- **Cost:** While a consumer group has a backlog from before a split, the child also keeps its later records, and cannot free them while the parent is down. `consumers` counts those as lag, and a limit that drops them marks the position `truncated` until it moves.
  A cluster with a Kafka topic and a split has two unlogged commands a second from each edge to each child, and up to three more for each position in each round while the child has records from before the split.
- **Tests:** `TestASplitsNewGroupKeepsTheRecordsThatAKafkaGroupHasYetToReadInTheParent`, `TestAKafkaGroupLagsAgainIfASalvageLosesItsCommitOfRecordsThatOnlyTheChildHas` and `TestKafkaPositionsInDescendantsFollowTheFirstGroupsThoughThatNeverReachesItsSplit`.
  The first used to wait until the child had deleted the records. It now waits until the child has released a later one, and at the end requires the deletion.
  `TestKafkaRecordsStayInTheirPartitionThroughASplit` required the old behaviour, and now requires the opposite. It then requires that the child's position passes the split without a commit there, and no lag after the commits.
  The simulator has `-focus split,kafka`, with four planted bugs. It runs the replicas' rule and a stand-in for the edge's part, and no salvage.
