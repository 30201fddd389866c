# A second backup lacked the archived records

- **Found by:** an independent test, by a model.
- **How it showed:** With an archive on, a restore from another backup gave 0 of 26,200 unread records once the archive's store was gone, though `backup verify` passed. One that was begun later also failed a whole replay.
- **Cause:** A base needs the log from the local floor, and only the archive's own backup heard of the claims on what lies below. The restored state named the archive's store.
- **Fix:** Every backup claims the archived entries, and keeps volumes of its own for them. A restore or promotion has the state read those. `verify` lists only the times that need no other store. [The options](../archive.md#every-backup-is-whole).
- **Test:** `TestEveryOtherBackupIsWholeWithoutTheArchivesStore`, `TestASecondBackupRestoresEveryArchivedRecordOfTheTimesThatItVerifies`.
