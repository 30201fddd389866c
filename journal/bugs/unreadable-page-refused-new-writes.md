# An unreadable page refused new writes

**Found by** an independent tester (a model), on a FUSE file system behind the kernel's write-back cache.

**How it showed.** With the backlog's last page unreadable, none of 21 lines was stored in three runs. With a free page unreadable, an empty outbox never took a line of 3,000 bytes.

**Cause.** The kernel reads a page before it writes part of it, so the write failed with `EIO`. Every run chose the same place.

**Fix.** After such a failure, the unreadable pages at the ends of the write are written whole, with zeros, and the write is repeated. A page that holds writes is erased only if opening the outbox has already found it bad.

**Tests.** `TestAnUnreadablePageBehindACacheTakesNewWrites`. `TestAFailedWriteErasesNoPageThatMayBeReadAgain` guards the last rule.

**Cost.** None until a write fails. The fix relies on the disk to mend a page that is written whole, as flash does.
