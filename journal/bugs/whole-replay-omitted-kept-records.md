# A whole replay left out kept records

- **Found by:** an independent test, by a model.
- **How it showed:** `consume --from` without times succeeded without old unread records, which a restore of the same backup had.
- **Cause:** It gave only the records of the entries that had been copied. A group copies unread records into later entries, and deletes the originals. A split's child can also have entries that its parent has deleted.
- **Fix:** It first gives what each group held of either kind when its copy began.
- **Test:** `TestAWholeReplayHasRecordsThatAreOlderThanTheBackupsLog`.
- **Cost:** It loads one more checkpoint for each group.

Another independent test showed that the fix missed a child which had deleted nothing. Its copy begins with a state from before the split, and the replay took that state's word that the child served nothing.
The replay now takes the child's share from the catalog's map in that case. `TestAWholeReplayHasWhatOnlyASplitsChildStillHolds` shows it. `export` does not ask which group serves a record, so it has no such mistake.
