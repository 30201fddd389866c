# A full store stops a backup from deleting

- **Found by:** reading the code, by a model.
- **How it shows:** If the store refuses all writes, a shorter `--keep` frees nothing.
- **Cause:** The catalog must stop offering a time before that time's objects are deleted, and saving it is a write.
- **Fix:** None has been tried.
- **Test:** `TestAShorterKeepMakesRoomInAFullStore`, which is expected to fail.
