# A salvage undid a split that no running node could tell of

- **Found by:** an independent test, by a model.
- **How it showed:** A split took over while one edge was down, and a power cut followed. The parent was salvaged from an older disk while no node ran. With that edge, it acknowledged writes of gateways that the child owned, and a reader got them out of order. The salvage of a cluster whose folder listed one group left the child out, without a word.
- **Cause:** Only running nodes and the survivor's log could say that a split had happened, and their silence counted as word that it had not. The manual has every node stopped for a whole cluster's salvage.
- **Fix:** One rule, for a group and for a whole cluster. If the folder, the survivor, or a running replica of that group or of group 0 has a plan that the map lacks, `salvage` refuses. `--without-split` calls that plan off in the seam. And `names.bin`, which the manual has the operator bring from the newest replica, now has the map. So a folder that never knew of the split learns of it.
- **What failed:** A first fix refused only a group's salvage, and only while no other group had a primary. But group 0 may have been away at the fork, and have only the plan.
- **Tests:** `TestAGroupIsNotSalvagedWhileNothingShowsWhetherItsSplitHasHappened`, `TestASalvageLearnsOfASplitFromTheNamesBesideItsDisk`.
- **Cost:** A salvage during a split needs a witness of that split, or the flag.

## When the folder, the data and `names.bin` are all older than the plan

The command then sees the same as in a cluster that was never split. But other nodes may know, once they run.

- **How it showed:** The salvaged parent and an edge that had missed the split were started first. A moved gateway's write got an offset that the child had given out, and a reader went past the records that only the child had.
- **Cause:** The parent served at once, and learned of the split only when another group's primary next answered it. If no other group had the split, it never did, since edges refused the child's announcement.
- **Fix:** A salvage that some other group does not answer says so in its seam, and the replicas say so in each State until the restore is finished. An edge then takes them for replicas that do not serve, until it has heard every other group's primary. Group 0 now tells edges of every plan, and a plan for the salvaged group keeps that group unused until the child shows itself or `split --call-off` ends it. `restore finish` refuses beside such a plan, and otherwise gives the parent the map first. An edge also asks an unknown group that announces itself for its map. It takes one split from that, if the parent has been salvaged and has never given out that lineup's number, so that a split which was called off does not return. [At first it did](a-called-off-split-returned.md). Plain `status` says why a group is held, which at first only `status --group` did.
- **Tests:** `TestABlindlySalvagedGroupWaitsForAGroupThatKnowsOfItsSplit`, `TestABlindlySalvagedGroupWaitsWhileGroup0HasAPlanToSplitIt`, `TestABlindlySalvagedGroupLearnsOfItsSplitFromTheNewGroup` and `TestRestoreFinishTellsABlindlySalvagedGroupOfItsSplit`, on real processes. Two planted bugs have unit tests. The simulator does not run this rule.
- **Cost:** Until `restore finish`, such a group serves through no edge that has started since another group went down, unless the salvage had `--without-split`. Its seam is in format 8.

| option | outcome |
|---|---|
| Refuse the salvage unless every other group answers. | Not built. When all groups are lost, each salvage would need the flag, and be as blind as before. |
| The replicas wait for the other groups. | Not built. Groups hear of each other only through edges, from primaries that serve, so two salvaged groups would wait for each other. |
| A key in `cluster.toml` and in each edge's `node.toml`. | Built, and passed the same tests. But 0.7.0 refuses a file with an unknown key, and an edge from another copy of the folder would lack it. |
| **A flag in the log.** | Chosen. |

### What no rule can end

It remains if no group that the folder lists has even the plan. That needs group 0 to be salvaged from before the plan, and each other group to be salvaged too, or to have been down since before the split.
Until the child runs, every running node then has the same files and gets the same messages as in a cluster that was never split. There the parent must take every gateway's writes, so it does here.
`TestASalvagedGroupTakesNoMovedGatewaysWriteWhileAllThatKnowOfTheSplitAreDown` is expected to fail. Once the child runs, the parent gives the gateways up. A reader that has passed the seam by then still skips the moved gateways' records from between the survivor's end and the split, which the salvage had called lost.

An edge that knows of the split keeps the moved gateways from the parent, but does not tell the parent or another edge. A stolen edge could otherwise give half of the gateways to any address.

A folder that lists one group makes a new cluster. That goes back to before the split as a whole, as a restore can, and the child is part of the old cluster. Nothing tells the operator that its disks could have been kept.
