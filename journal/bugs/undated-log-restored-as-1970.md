# A log of 0.1.0 was restored as if it were of 1970

- **Found by:** an independent test, by a model.
- **How it showed:** `restore --until` succeeded with records from after that time.
- **Cause:** The zero in entries of format 1 was taken for a time.
- **Fix:** Times begin at the first entry that has one. A replay from a backup refuses a stretch that such records may be in.
- **Test:** `TestNoTimeIsOfferedForEntriesThatHaveNone`, `TestNoStretchPassesOverTheFirstReleasesRecords`.
