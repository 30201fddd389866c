# A Kafka consumer that joined while one group was down read nothing

- **Found by:** reading the code, by a model.
- **How it showed:** stock clients got no record of the groups that were running, until the other was back.
- **Cause:** a client reads no partition until it has the offsets of all that it was assigned. Any made-up offset would skip or repeat records.
- **Fix:** the coordinator takes a silent group's partitions out of new assignments, and rebalances when it is back. Each group must first answer or be silent for 3 s, since kcat ends if it cannot read its offsets. The coordinator also rebalances if a member cannot read the offsets of a group that has since fallen silent.
  An independent test, by a model, found that a running Java group still stalled at a rebalance. Its member commits before it rejoins, and repeated that commit. In a rebalance, a commit for a group that is down now gets `REBALANCE_IN_PROGRESS`.
- **Test:** `TestStockKafkaGroupsThatJoinWhileOneGroupIsDownReadTheOthers`, `TestAKafkaMemberNeedNotCommitToAGroupThatIsDownBeforeItRejoins`. Java 3.6 was run by hand.
- **Cost:** the records of that commit come again when the group is back.
