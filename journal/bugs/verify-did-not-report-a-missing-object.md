# verify did not tell the backup of a missing or cold object

- **Found by:** an independent test, by a model.
- **How it showed:** A second backup that had lost an object could restore no time for up to a day, while `status` called it current. An object in a cold storage class ended `verify` with no note at all.
- **Cause:** The note had only objects with wrong checksums.
- **Fix:** It also has the lost entries and the cold objects, and the process then lists its store at once.
- **Cost:** None. A listing does not show the class, so a cold object is found only by reading it.
- **Test:** `TestVerifyHasTheBackupListItsStoreWhenAnObjectIsMissing`, `TestAnArchivedObjectInAColdClassIsAFaultThatReachesTheCluster`.
