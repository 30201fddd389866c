# Another caller hid a discard from an HTTPS reader

**Found by** an independent tester (a model), on real processes.

**How it showed.** A reader stood at record 1, and record 2 was discarded. Someone read from 0 with `limit=1`, with the same credential at the same edge. The reader's next call got record 3 with 200 in place of 410. Only the header `Harrowgate-Released` told.

**Cause.** The edge keeps a bookmark where it leaves a caller among released records, so that its next page is not `truncated`. It found that by credential, prefix and number, and both callers had the same.

**First fix.** A zero before a cursor's number marked a caller that had been left at a bookmark. That did not help a caller with a bare `after`, nor one that was itself among released records.

**Fix.** Bookmarks are gone. The cursor says [when its reader last agreed to skip](../one-cursor.md). A bare `after` is excused nothing, and its 410 has a cursor to go on with.

**Test.** `TestAnotherCallerHidesNoDiscardFromAnHTTPSReaderWithACursor` and `TestAnotherCallerHidesNoDiscardFromAnHTTPSReaderWithANumber` in `test`.

**Cost.** A program that pages with `after` gets 410 where released records lie between those that remain, and must use the cursor.
