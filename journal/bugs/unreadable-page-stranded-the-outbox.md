# One unreadable page stranded a whole outbox

**Found by** an independent tester (a model).

**How it showed.** With `EIO` from the first page, of which there is a copy, or from one in the backlog, none of 1,000 lines was sent.

**Cause.** Only wrong bytes counted as damage, and any failed read stopped the client.

**Fix.** After `EIO` the pages are read one by one, and one that fails three times is lost like one that reads as zeros.

**Test.** `TestAnUnreadablePageLosesOnlyItsOwnWrites`.

**Cost.** A page that would have been readable later loses its writes, which are reported.
