# `backup verify` did not read the signed revocations

- **Found by:** reading the tests, by a model.
- **How it showed:** `verify` passed although an object in `revoked/` was damaged or missing. A restarted backup would then have given no revocation back to a group on old disks.
- **Cause:** It read only what a restore needs, and its test passed over those objects.
- **Fix:** It checks their checksums, and names any that is damaged. The times that can be restored stay as they are. A running backup stores such a list anew, and also one that its listing lacks.
- **Tests:** `TestVerifyNamesEachLostObjectAndOffersOnlyWhatRemains`, `TestADamagedListOfRevocationsIsStoredAnew`.
