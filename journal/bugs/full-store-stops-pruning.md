# A full store stops a backup from deleting

- **Found by:** reading the code, by a model.
- **How it shows:** If the store refuses all writes, a shorter `--keep` frees nothing.
- **Cause:** The catalog must stop offering a time before that time's objects are deleted, and saving it is a write.
- **Fix:** None has been built. Deleting first would leave a catalog that offers times which are gone, for as long as the store refuses writes. That trades a stop for a wrong answer. It was tried, for times past `--keep` only, and taken out again for that reason. An object that only reserves room fails where MinIO lets a bucket go far over its quota, or others fill a shared file system.
- **Test:** `TestAFullStoreKeepsAllThatItOffersAndIsPrunedOnceItHasRoom`, and `TestAShorterKeepFreesAFullStore`, which is expected to fail.
