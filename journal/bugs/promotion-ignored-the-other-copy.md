# A promotion ignored one of two copies of the old folder

- **Found by:** an independent test, by a model.
- **How it showed:** A stale copy won over a current `parent/`. Enrolled names lost their keys, and a revoked gateway was let in.
- **Cause:** Only the authority and the size of the register decided which was newer.
- **Fix:** It joins the revocations, grants and signer's records of both. It takes `factories.pem` from whichever changed it last, since joining those would bring back a deleted factory.
- **Test:** `TestAPromotionHasWhatEitherCopyOfTheOldFolderRecorded`.
