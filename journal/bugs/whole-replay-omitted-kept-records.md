# A whole replay left out kept records

- **Found by:** an independent test, by a model.
- **How it showed:** `consume --from` without times succeeded without old unread records, which a restore of the same backup had.
- **Cause:** It gave only the records of the entries that had been copied. A group copies unread records into later entries, and deletes the originals. A split's child can also have entries that its parent has deleted.
- **Fix:** It first gives what each group held of either kind when its copy began.
- **Test:** `TestAWholeReplayHasRecordsThatAreOlderThanTheBackupsLog`.
- **Cost:** It loads one more checkpoint for each group.
