# A promoted cluster made folders that started as standbys

- **Found by:** an independent test, by a model.
- **How it showed:** After a promotion on separate hosts, a replaced or moved replica never joined, and a salvaged one deleted its log.
- **Cause:** Each node deleted its own `standby.json`, but the operator's copies kept theirs.
- **Fix:** `promote` and every remaking of a folder delete it. A replica never gives up a log with which it has served.
- **Test:** `TestAPromotedClusterMakesNoStandbyFolders`.
