# `export` left out unread records whose entries were deleted

- **Found by:** reading the code, by a model.
- **How it showed:** It said that this was not all, and advised a salvage.
- **Cause:** It read only entries, and not the copies of unread records in later ones.
- **Fix:** It prints those copies first.
- **Test:** `TestExportHasUnreadRecordsWhoseEntriesWereDeleted`.
