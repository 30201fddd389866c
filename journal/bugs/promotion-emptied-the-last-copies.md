# A promotion emptied the last copies of a standby

- **Found by:** an independent test, by a model.
- **How it showed:** The store was silent, and one replica had polled it a moment later than the others. Its machine died during `promote`, and the other four were emptied: 0 of 1,000 records remained. Two operators who ran `promote` 7 s apart emptied every replica.
- **Cause:** A replica that was behind could catch up only from the store, so only one had the seam. All orders to start went out at once, and a replica without the seam emptied its folder whether or not one with it had started. The second operator's run had taken the seam off them all.
- **Fix:** `promote` carries the rest of the log between the replicas, so a majority has the seam. Those start first, and refuse if they no longer have it. Until a majority has the promoted log, at most a minority gives up its copies. A replica that refused the connection counts as not told, so a rerun can do without it.
- **Not chosen:** A seam where the majority's log ends drops writes that the standby has. A replica that starts on its shorter log has a log of the new cluster without a seam, which consensus has never had to meet.
- **What remains,** by reading, and not reproduced: No copy is lost in these cases, but `promote` cannot go on. (1) The only replica with the seam dies for good between taking its order's connection and being copied. (2) Two operators' runs cross so that one starts a group while the other takes the seam off all of another group.
- **Test:** `TestAPromotionLosesNothingWithTheOneReplicaThatWasAhead`, `TestAPromotionLeavesReplicasThatAreFarBehindTheirCopiesUntilOthersAreSafe`, `TestAPromotionThatAnotherOperatorHasOvertakenStartsNothing`.
