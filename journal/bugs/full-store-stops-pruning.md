# A full store stopped a backup from deleting

- **Found by:** reading the code, by a model.
- **How it showed:** If the store refused all writes, a shorter `--keep` freed nothing.
- **Cause:** The catalog stops offering a time before that time's objects are deleted, and saving it is a write.
- **Fix:** If the store says that it is full, the backup first deletes objects that are past `--keep`, and then saves the catalog. With an archive it deletes only checkpoints that way, since a hold is checked against the stored catalog.
- **Not chosen:** An object that only reserves room. MinIO counts a bucket's size now and then, so a bucket can be far over its quota, and others may fill a shared file system.
- **Cost:** Until the catalog is saved, it lists times that are past `--keep` and gone. Their restore fails and names the object, and `verify` does not list them.
- **Test:** `TestAShorterKeepFreesAFullStore`, `TestAStoreThatStaysFullKeepsTheTimesThatAreToBeKeptAndIsPrunedOnceItHasRoom`.
