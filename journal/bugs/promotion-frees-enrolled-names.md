# A promotion without the old folder freed enrolled names

- **Found by:** an independent test, by a model.
- **How it showed:** A name that had enrolled since the standby was made was free for another key after the promotion. A restore from an old copy of the folder did the same.
- **Cause:** Factory keys were recorded only in the signer's folder.
- **Fix:** From format 6 on, the signer commits a name's first binding in group 0 before it signs, and the first device wins there. At its start it also commits those that only its folder has. Copying the signer's files into the backup was rejected, since a backup may run from a folder without them.
- **Tests:** `TestASuccessorFromAnOldCopyOfTheFolderKeepsEnrolledNames`, `TestTheFirstDeviceKeepsANameUntilItIsReadmitted`.
- **Cost:** A first enrolment waits for group 0. Each name takes 40 bytes of that group's checkpoint and an estimated 70 of memory, which `table_memory` does not count. A binding is lost with the log's unbacked end, like any write.
