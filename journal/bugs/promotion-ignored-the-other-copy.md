# A promotion ignored one of two copies of the old folder

- **Found by:** an independent test, by a model.
- **How it showed:** A stale copy won over a current `parent/`. Enrolled names lost their keys, and a revoked gateway was let in.
- **Cause:** Only the authority and the size of the register decided which was newer.
- **Fix:** It joins the revocations, grants and signer's records of both. It takes `factories.pem` from whichever changed it last, since joining those would bring back a deleted factory.
- **A regression of that fix:** An independent test, by a model, found a deleted factory trusted again when its file had been removed, or an older copy was copied later. A factory is now also left out if a copy lacks it though that copy's register names it. `TestAPromotionTrustsNoFactoryThatACopyOfTheOldFolderHasDeleted` shows it.
- **A regression of the second fix:** That also left out a factory that was trusted again, or whose register lines were merged by hand. Ignoring copies with a shorter register was tried, and let a deleted factory back in.
- **The third fix:** An operator deletes a factory with an editor, so `enrol` records each time that it trusts one, in `authority/factories.txt`. A copy that has such a line and lacks the factory has deleted it. A factory is trusted if it has a line that no copy has deleted. A second salvage joins factories by the same rule; it had brought back one that the first successor had deleted. Only factories that 0.5.0 trusted are still judged by the register and the file's date. See `TestAPromotionTrustsAFactoryThatWasDeletedAndTrustedAgain` and `TestJoinedFoldersTrustAFactoryUnlessItWasDeletedLast`.
- **Test:** `TestAPromotionHasWhatEitherCopyOfTheOldFolderRecorded`.
