# Changed bytes in older objects were never looked for

- **Found by:** reading the code, by a model.
- **How it showed:** The backup process read only the objects of the newest restore. A changed byte in an older time's objects, or anywhere in the archive, was found only by `backup verify` or by the reader that needed it.
- **Fix:** Each scrub also reads the next 64 MiB of all other objects. A finding withdraws the times that need the object, and has the archive listed at once.
- **Cost:** Twice the reading: up to 36 GiB a day.
- **What remains is a limit:** A byte can change just after it was read, and the store says nothing. Until the next reading, the backup process sees the same as with a sound store, so it must offer the time in both cases or in neither. The restore then fails, and gives no wrong data.
- **Test:** `TestTheBackupFindsChangedBytesInAnyObjectThatATimeNeeds`.
