# The cursor at a lost index skipped intact records

- **Found by:** an independent test, by a model.
- **How it showed:** One object under `pages/` was deleted. The error offered a cursor "to go on WITHOUT those records", which passed about 2,250 whose entries were all in the store. No command could reach them once `--keep` had passed them.
- **Cause:** Any failure of a head or a table counted as the loss of its whole volume. By reading, one damaged block likewise counted as the loss of the rest of its object.
- **Fix:** The cursor passes only the blocks that need what has failed: a missing object's, or one damaged block. If that is a head or a table, the error says that the records may be intact, and names `archive switch`. That command now makes a volume anew from any objects that have its entries, and not only from a chain's. A replica forgets the damage once the volume is relisted, in the same store too.
- **Rejected:** Offering no cursor for an index. A reader would have no way on if the entries were gone as well. Having the backup process mend it: an encrypted backup's has no key to read the entries.
- **Cost:** A reader stops once for each damaged block of an object that is there.
- **Test:** `TestAnErrorPassesOnlyEntriesThatCannotBeReadAndSaysIfTheyMayBeIntact`, `TestASwitchToTheArchivesOwnStoreMakesALostIndexAnew`, `TestDamageIsForgottenOnceItsVolumeIsRelistedInTheSameStore`, `TestNoRecordIsGivenUpWithALostIndexOfTheArchive`.
