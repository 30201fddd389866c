# A standby was called ready though it lacked credentials

- **Found by:** reading the documents, by a model.
- **How it showed:** `standby status` succeeded, though credentials that had been issued since would not be listed or renewed after a promotion. At most it warned.
- **Cause:** It knew of them only if they followed commands, or if it could read the old folder.
- **Fix:** It compares the copy of the register with the last grants in the directory, which the backup carries, and fails. It cannot know of one that was issued while the cluster was out of reach, until that is audited.
- **Test:** `TestAStandbysStatusFailsForCredentialsThatOnlyItsBackupShows`.
