# A store that was unmounted for a moment left holes in the backup

- **Found by:** an independent test, by a model.
- **How it showed:** After 4 s without its file system, a following backup said that it was whole. No later time could be restored.
- **Cause:** Pieces were written beneath the mount point, and listed once the real catalog was back.
- **Fix:** A folder takes objects only where its catalog is, and a failed write drops every unsaved change.
- **Test:** `TestABackupOutlastsItsFolderBeingAwayAndMendsItself`, `TestAFolderThatIsUnmountedTakesNothing`.
