# A salvage undid a split that no running node could tell of

- **Found by:** an independent test, by a model.
- **How it showed:** A split took over while one edge was down, and a power cut followed. The parent was salvaged from an older disk while no node ran. With that edge, it acknowledged writes of gateways that the child owned, and a reader got them out of order. The salvage of a cluster whose folder listed one group left the child out, without a word.
- **Cause:** Only running nodes and the survivor's log could say that a split had happened, and their silence counted as word that it had not. The manual has every node stopped for a whole cluster's salvage.
- **Fix:** One rule, for a group and for a whole cluster. If the folder, the survivor, or a running replica of that group or of group 0 has a plan that the map lacks, `salvage` refuses. `--without-split` calls that plan off in the seam. And `names.bin`, which the manual has the operator bring from the newest replica, now has the map. So a folder that never knew of the split learns of it.
- **What failed:** A first fix refused only a group's salvage, and only while no other group had a primary. But group 0 may have been away at the fork, and have only the plan.
- **Tests:** `TestAGroupIsNotSalvagedWhileNothingShowsWhetherItsSplitHasHappened`, `TestASalvageLearnsOfASplitFromTheNamesBesideItsDisk`.
- **What remains:** If the folder, the data and `names.bin` are all older than the plan, and no node runs, the command sees the same as in a cluster that was never split. The manual asks for the newest of each. Release 0.7.0 saves no map in that file.
- **Cost:** A salvage during a split needs a witness of that split, or the flag.
