# `archive give-up` took entries of another history

- **Found by:** an independent test, by a model.
- **How it showed:** A cluster was restored with `--until`, and lost its new archive. `archive give-up --gone NEW --from OLD` listed the old backup's later entries as the restored cluster's. Its next backup passed `verify`, and replayed 3,144 records that the restore had undone.
- **Cause:** Before a loss, no hash chain shows whose entries a store has. The command took the newest history in that store for the cluster's, although the store was its parent's.
- **Fix:** It is told each group's history, and how far that shares its parent's log. From the parent it takes entries only through that number. It refuses a store of any other history, unless the volume in question came from there.
- **Test:** `TestAGiveUpTakesNothingFromTheOldBackupThatARestoreHasUndone`.
- **Cost:** A grandparent's or a sibling's backup cannot stand in for a lost store, if it lacks a part.

## The mirror image

The same test found that a give-up took too little: 1,820 records were given up in place of 364. The volumes before the loss were of a chain that `--keep` had dropped after a gap, and so counted as of no known history. The command now asks the catalog's list of pruned chains too. `TestAGiveUpKeepsTheIntactRecordsOfAChainThatWasPruned` shows it.
