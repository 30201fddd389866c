# A group that was salvaged while no node ran took back the gateways of its split

- **Found by:** an independent test, by a model.
- **How it showed:** A split took over while one edge was down, and a power cut followed. The parent was salvaged from an older disk while no node ran. With that edge, it acknowledged writes of gateways that the child owned, and a reader got them out of order.
- **Cause:** The folder had the split as under way. Only running nodes and the survivor's log could say more, and their silence counted as word that it had not happened.
- **Fix:** `salvage` refuses while the folder plans a split of that group, the survivor does not show it, and no other group has a primary. `--without-split` is for a split that has not happened, or whose replicas are lost too.
- **Test:** `TestAGroupIsNotSalvagedWhileNothingShowsWhetherItsSplitHasHappened`.
- **What remains:** A folder that never knew of the split, with no node running, sees the same as in a cluster that was never split. Start the other groups first.
- **Cost:** That salvage needs another group to run, or the flag.
