# A keeper's survey of archived records never ended

**Found by** the simulator. `TestAStrayRecordDoesNotHoldTheArchive` watched the store for 20 s, and had passed only because the survey began 18 s into them. A change to the grants moved that to 16.

**How it showed.** With a small cache, a primary whose keeper was blocked asked the store for something 17 times a second, for as long as the unread records stayed. It was not seen with the default cache of 256 MiB.

**Cause.** A step that lacks a part of the archive is repeated from its start. The survey's sixteen samples did not fit the cache together, so fetching the last pushed out the first.

**Fix.** The keeper remembers the samples that it has taken. A survey now makes 35 requests there, once a minute.

**Test.** The same one, which now watches for a further minute.

**Cost.** None.
