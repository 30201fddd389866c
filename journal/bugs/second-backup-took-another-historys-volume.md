# A second backup took another history's volume for a lost one

- **Found by:** reading the code, by a model.
- **How it showed:** After a group's salvage, a second backup lost a volume, and neither copied it again nor raised an alert.
- **Cause:** An encrypted backup judges its own volumes by their names, and the volumes of two histories have the same ops.
- **Fix:** A name also has the number of its chain. Only the chains of the group's present history count, and the catalog remembers the histories of its last 256 pruned chains.
- **Cost:** One more key in the catalog, which 0.7.0 ignores.
- **Test:** `TestASecondBackupTakesNoVolumeOfAnotherHistoryForOneThatItHasLost`.
