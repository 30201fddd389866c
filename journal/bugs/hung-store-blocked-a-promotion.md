# A store that hung blocked a promotion

- **Found by:** an independent test, by a model.
- **How it showed:** With its folder on a mount that never answered, `promote` said that no replica answered.
- **Cause:** File calls ignored their context. Once they were abandoned, `promote` finished but could not exit, since the kernel held one of its threads.
- **Fix:** File calls run in goroutines that are abandoned. Another process writes the statement to the store.
- **Test:** `TestAStandbyIsPromotedWhileItsStoreHangs`. It does not cover the exit, which needs such a mount.
