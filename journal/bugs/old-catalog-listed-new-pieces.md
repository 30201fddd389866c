# For one round, a catalog of the old form listed pieces in blocks

- **Found by:** a chance failure of `TestABackupInAStrictStoreGoesOnThroughTheSwitch`.
- **How it showed:** Release 0.6.0 called an object missing, where it should have said to upgrade. The backup had been stopped just after the switch to format 7.
- **Cause:** A round opens the catalog before it asks the primary. So the round that learnt of the switch still stored the old form, and only the next changed it.
- **Fix:** That round changes the form, and asks again, before it copies anything.
- **Test:** `TestTheCatalogChangesItsFormBeforeItListsALogOfFormat7`.
