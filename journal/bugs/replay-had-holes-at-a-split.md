# A replay skipped the middle of a moved gateway's records

- **Found by:** an independent test, by a model. Release 0.6.0 has both faults.
- **How it showed:** `consume --from` gave a gateway's records 0 to 19 and then 1,300 to 2,419, and exited 0. In another case it gave 1 and 3 of three.
- **Cause:** Nothing checked that the copies of a parent and its child meet at the split. The child's could begin after it, through `--keep` or because the backup began later. And the parent's could end before it, if that group was down.
- **Fix:** Where the child's copy begins late, its gateways begin there, with their unread records, as they would without a split. Where the parent's ends early, a replay to the backup's end fails and says why.
- **Rejected:** Refusing the first case too. It is the ordinary state of a backup with `--keep` for weeks after a split.
- **Tests:** `TestAWholeReplayHasNoHoleInTheRecordsOfAGatewayThatMoved` and `TestNoReplayReadsToTheEndWhileAParentsCopyEndsBeforeItsSplit`.
