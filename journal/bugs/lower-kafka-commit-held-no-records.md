# A Kafka commit of a lower offset held no records

- **Found by:** reading the code, by a model.
- **How it showed:** the commit succeeded, and the cluster could then release the records that the group had gone back to.
- **Cause:** a named position never fell.
- **Fix:** from format 6 on such a commit lowers the position. A release is final, so the commit is refused if a later record has been released.
- **Test:** `TestAKafkaCommitThatGoesBackHoldsItsRecordsOrIsRefused`, and the simulator's `-focus kafka`.
- **Cost:** a stale commit from a member now holds the log until the group commits that partition again.
