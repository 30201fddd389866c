# An HTTPS reader that began at 0 was truncated on its next page

- **Found by:** two independent testers (models), on real processes.
- **How it showed:** On several groups, paging with `limit` among kept records or before a discard gave 410 on page 2. On one group, so did going on from the last line when the newest records had been discarded.
- **Cause:** The edge had bookmarks only at an answer's end and last record, while cursors also lay before its first record and where the limit cut it. The last record's bookmark lacked the excuse for what lay between it and the end.
- **Fix:** Among released records a group's cursor stays where it was until the group has a line, or gets a bookmark if `since` must move it. A cut gets a bookmark. The last record's bookmark leads to the answer's end, so it excuses no later discard.
- **Test:** `TestAnHTTPSReaderPagesFromZeroThroughSeveralGroupsPastADiscard` and `TestAnHTTPSReaderFromZeroPassesTheNewestRecordsDiscardButNoLaterOne` in `test`.
- **Cost:** The call after the last line can say *released* once more. A response that breaks within an answer still leaves no bookmark.

**Since format 5.** A reader's cursor says which losses it has accepted. That replaces waivers and bookmarks, and waivers remain only for applying older logs. See [one cursor](../one-cursor.md).
