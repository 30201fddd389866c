# A replica counted data from its earlier stay on a host as whole

- **Found by:** an independent test, by a model.
- **How it showed:** A replica left a host, and its folder stayed there. Later it was moved or replaced onto that host, and the new folder was copied over the old. A replacement voted with the old data, and `start --without` lost an acknowledged write. Three replicas that moved back shut out the running ones at once, and served without the later writes.
- **Cause:** The data named its cluster and its index, but not the stay in which it had been whole. The mover took "whole" for proof that this move had taken over.
- **Fix:** `data/stay.json` has the stay in which the data was last current. Data of an earlier one is a copy: a mover follows from it, and a cold start counts it as damaged. See [whose a file is](../whose-a-file-is.md).
- **Cost:** A replica that is replaced over its own, current data also counts as damaged until it has rejoined. `start --disks-are-current` overrules that.
- **Test:** `TestAReplacementDoesNotVoteWithDataThatWasLeftOnItsHost`, `TestAReplicaThatMovesBackOntoItsOldDataCopiesBeforeItTakesOver`.
