# Large unread records were never kept, though they fitted

**Found by** an independent tester (a model).

**How it showed.** A burst of unread records of 256 KiB took half of what may be kept. None was copied forward, and the disk filled.

**Cause.** The survey takes samples evenly by bytes, and then weighed each by the bytes that it had examined. A sample in a large record examines all of it, so those counted twice over.

**Fix.** Each sample's own fraction is averaged.

**Test.** `TestLargeUnreadRecordsAreKeptIfTheyFit` (`internal/replica`).

**Cost.** None.
