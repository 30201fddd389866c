# Another caller hid a discard from an HTTPS reader

**Found by** an independent tester (a model), on real processes.

**How it showed.** A reader stood at record 1, and record 2 was discarded. Someone read from 0 with `limit=1`, with the same credential at the same edge. The reader's next call got record 3 with 200 in place of 410. Only the header `Harrowgate-Released` told.

**Cause.** The edge keeps a bookmark where it leaves a caller among released records, so that its next page is not `truncated`. It found that by credential, prefix and number, and both callers had the same.

**Fix.** The cursor that such a caller is given has a mark: a zero before that group's number. Only a marked cursor is looked up among the bookmarks. Earlier edges and clients read the same number, so it needs no new format. Raising a position returns the mark if the number is the same.

**What is open.** A caller that uses `after` sends back only a record's commit number. The two callers' requests are then the same bytes, on new connections, and one must get 410 and the other 200. Answering 410 to both would leave no way to page from 0 past a discard, which is how such a reader recovers. So both get 200 and *released*.

The mark says only that a reader was left at some bookmark. So one that is itself among released records can also be told *released* of a later discard, if another caller is left at its number within ten minutes. A cursor would have to name its bookmark to tell those apart, and earlier clients accept only 20 digits for a group. That has not been tried.
It needs no other caller if the reader is itself paging past an earlier discard: it is then told *released* of the later one too, as of the first.

**Test.** `TestAnotherCallerHidesNoDiscardFromAnHTTPSReaderWithACursor` in `test`. `TestAnotherCallerHidesNoDiscardFromAnHTTPSReaderWithANumber` there is expected to fail.

**Cost.** Among released records, a program that rebuilds a cursor from its numbers is `truncated`. So is one that skips from 0, and then goes on from a position that was truncated.
