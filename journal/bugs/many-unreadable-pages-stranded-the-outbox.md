# More than 16 unreadable pages stranded an outbox

**Found by** a review (a model) of [the fix for brief read errors](brief-read-error-destroyed-a-backlog.md).

**How it showed.** With 20 dead pages of 30, the outbox did not open, and the writes in the other 10 were never sent. One erase block of a flash holds more than 16 pages.

**Cause.** The number of failing pages stood in for the question whether the disk works.

**Fix.** The disk is asked. The root that is written every half second is now dropped from the cache before it is read back, so the disk must both write and read.
Any number of pages can then be given up. Opening still fails if more than 16 hold writes and none can be read, since giving up would save no write.

**Tests.** `TestManyPagesThatStayUnreadableDoNotStrandTheRest` and `TestPagesInACacheAreNoSignThatTheDiskCanBeRead`.

**Cost.** Each such page is tried 20 times while the outbox opens. A large stretch that fails for 10 s on a working disk is reported as lost, even if it would have come back.
Outside Linux the root may be read from the cache.
