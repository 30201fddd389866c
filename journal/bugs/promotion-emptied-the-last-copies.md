# A promotion emptied the last copies of a standby

- **Found by:** an independent test, by a model.
- **How it showed:** The store was silent, and one replica had polled it a moment later than the others. Its machine died during `promote`, and the other four were emptied: 0 of 1,000 records remained. Two operators who ran `promote` 7 s apart emptied every replica.
- **Cause:** A replica that was behind could catch up only from the store, so only one had the seam. All orders to start went out at once, and a replica without the seam emptied its folder whether or not one with it had started. The second operator's run had taken the seam off them all.
- **Fix:** `promote` carries the rest of the log between the replicas, so a majority has the seam. Those start first, and refuse if they no longer have it. Until a majority has the promoted log, at most a minority gives up its copies. A replica that refused the connection counts as not told, so a rerun can do without it.
- **Not chosen:** A seam where the majority's log ends drops writes that the standby has. A replica that starts on its shorter log has a log of the new cluster without a seam, which consensus has never had to meet.
- **Second fix:** `promote` could not go on if the only replica with the seam died as it started, or if two operators' runs crossed, so that one started a group while the other took the seam off all of another. A group of which most replicas still wait has never served, so the next run gives just that group a new seam. An absent replica may have started on the first. Its certificate is revoked by each order to start, and not by the seam: a replica that starts empty has no seam, and could otherwise form a majority with it. The tests are `TestAPromotionGoesOnWithoutTheOnlyCurrentReplicaIfThatDiesAsItStarts` and `TestAPromotionGoesOnThoughAnotherOperatorHasTakenOneGroupsSeamOff`.
- **Third fix:** The second one advised `export` for the last writes of the replica that it shuts out, and `export` refused that disk, since a standby's folder has the new cluster's id. `export` now takes a folder with that id if its views part from the cluster's at or before the seam, and prints what follows the last view in common. The tests are the first of those two, and `TestExportTakesAStandbysReplicaThatWasDownDuringThePromotion`.
- **Still open:** If the current replica dies after an empty one has started beside it in a group of three, and before that has copied it, every later `promote` times out. The two may have served, and the third is no majority. A fix must have the started one refuse the dead one, prove that it holds nothing, and make it a standby again. We have not tried that. `TestAPromotionGoesOnIfTheOnlyCurrentReplicaDiesBeforeAnEmptyOneHasCopiedIt` is expected to fail. Two operators' runs cannot each start a different group, since a run adds no seam until all its orders to take seams off have been answered.
- **Test:** `TestAPromotionLosesNothingWithTheOneReplicaThatWasAhead`, `TestAPromotionLeavesReplicasThatAreFarBehindTheirCopiesUntilOthersAreSafe`, `TestAPromotionThatAnotherOperatorHasOvertakenStartsNothing`.
