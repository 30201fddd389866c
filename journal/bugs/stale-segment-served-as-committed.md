# A stale segment was served as committed

**Found by** an independent tester (a model).

**How it showed.** An old copy of `data/` was laid over the newer files. One segment then held entries that had been withdrawn. The replica called itself whole, skipped acknowledged records in reads, and passed the wrong entries to each replica that was rebuilt.

**Cause.** Nothing checked the hash chain before the checkpoint. Opening took overlapping runs for equal, and repair linked its entries to neither side of the hole.

**Fix.** `store/chain.go`. Opening builds the index backwards from the checkpoint, and so chooses between overlapping runs by their links. Filling a hole checks both neighbours.
A member, whose readers see a piece before the hole closes, fetches only from members. Others still mend each other from unproved entries, which a cold start may need.

**Tests.** `internal/replica/store/chain_test.go`, and `TestWithdrawnEntriesDoNotComeBackWithAnOldFile` in `internal/lab/sim`. The simulator's "old disk" now also lays old files over newer ones.

**Cost.** A few small reads at each start, and one for each hole that closes.
