# `archive give-up` took entries of another history

- **Found by:** an independent test, by a model.
- **How it showed:** A cluster was restored with `--until`, and lost its new archive. `archive give-up --gone NEW --from OLD` listed the old backup's later entries as the restored cluster's. Its next backup passed `verify`, and replayed 3,144 records that the restore had undone.
- **Cause:** Before a loss, no hash chain shows whose entries a store has. The command took the newest history in that store for the cluster's, although the store was its parent's.
- **Fix:** It is told each group's history, and how far that shares its parent's log. From the parent it takes entries only through that number. It refuses a store of any other history, unless the volume in question came from there.
- **Test:** `TestAGiveUpTakesNothingFromTheOldBackupThatARestoreHasUndone`.
- **Cost:** A grandparent's or a sibling's backup cannot stand in for a lost store, if it lacks a part.

## The mirror image

The same test found that a give-up took too little: 1,820 records were given up in place of 364. The volumes before the loss were of a chain that `--keep` had dropped after a gap, and so counted as of no known history. The command now asks the catalog's list of pruned chains too. `TestAGiveUpKeepsTheIntactRecordsOfAChainThatWasPruned` shows it.

## After a split, and after two seams

- **Found by:** an independent test, by a model. The case of two seams was found by reading.
- **How it showed:** On a cluster that had been split before the restore, the command gave up about 610 intact records, or spliced in 2,097 undone ones, by which group had written more.
- **Cause:** The sides of a split have one history's id, and one table for all groups kept the last group's bound. Besides, a volume of an unknown history counted as absent unless that history was the store's newest, so a group that had been salvaged twice gave up what its grandparent's volumes had.
- **Fix:** Each group has its own table, from its own seam. Other groups' seams only add histories that it lacks, with the lower of the two bounds. If a volume of an unknown history could make a loss shorter, the command refuses.
- **Test:** `TestAGiveUpAfterASplitAndARestoreGoesByEachGroupsOwnSeam`, `TestAGiveUpTakesNoEntriesOfAGrandparentForLost`.
- **Cost:** A group knows only its last seam. If the archive's store is gone, and the only other backup lacks a part from before the last two, that part cannot be given up, and readers stop there.

## A split after the other backup ended

- **Found by:** an independent test, by a model.
- **How it showed:** After a restore and then a split, a give-up with the old backup gave up 12,297 of 17,554 restored records, all of gateways that had moved. The old backup had them intact.
- **Cause:** A new group archives its inherited log under its own number. The command looked only at the store's volumes with that number, and the old backup has those entries under the parent's.
- **Fix:** It refuses, and changes nothing, if an ancestor group's volume has records of a loss from before the split. Reading from such volumes was not tried.
- **Test:** `TestAGiveUpTakesNoEntriesOfAParentGroupForLost`.
- **Cost:** With only such a backup, nothing can be given up in any group, and readers stop at the loss.
