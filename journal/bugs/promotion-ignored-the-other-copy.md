# A promotion ignored one of two copies of the old folder

- **Found by:** an independent test, by a model.
- **How it showed:** A stale copy won over a current `parent/`. Enrolled names lost their keys, and a revoked gateway was let in.
- **Cause:** Only the authority and the size of the register decided which was newer.
- **Fix:** It joins the revocations, grants and signer's records of both. It takes `factories.pem` from whichever changed it last, since joining those would bring back a deleted factory.
- **A regression of that fix:** An independent test, by a model, found a deleted factory trusted again when its file had been removed, or an older copy was copied later. A factory is now also left out if a copy lacks it though that copy's register names it, and is no shorter. `TestAPromotionTrustsNoFactoryThatACopyOfTheOldFolderHasDeleted` shows it. Without the last condition, a further test found a factory dropped that had been trusted again. A register whose lines were merged by hand still looks like a deletion, so `promote` names each factory that it leaves out.
- **Test:** `TestAPromotionHasWhatEitherCopyOfTheOldFolderRecorded`.
