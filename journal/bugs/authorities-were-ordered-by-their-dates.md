# A promotion took an old authority for the newer one

- **Found by:** an independent test, by a model.
- **How it showed:** After a rotation within a day of an installed intermediate's start, `standby status` passed and `promote` used the copy of the folder from before that rotation.
- **Cause:** Authorities were ordered by the start of their certificates, and Harrowgate's own begin a day early.
- **Fix:** The authority's file lists those that it has retired, so any other is newer. A file from which 0.5.0 has retired one lacks that list, and goes by the dates with a day's allowance.
- **Test:** `TestAnAuthorityPredatesItsSuccessorThatBeginsEarlier`.
