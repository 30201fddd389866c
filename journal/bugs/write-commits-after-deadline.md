# A write that was ordered in time can commit after its deadline (open)

- **Found by:** a review of the design, and shown by an independent tester (a model).
- **How it showed:** Every backup was paused for 4 s. Writes with a deadline of 1 s that were on their way to the backups ran when those woke.
- **Cause:** An entry is judged by the time at which the primary ordered it, and commits when a majority has stored it.
- **Fix:** None. Some last message always decides that a write takes effect, and it can be delayed for any time after its sender has looked at the clock. A new primary that finds the entry on one voter cannot tell whether it was acknowledged in time, so it must keep it. A second, confirming entry has the same window. The primary already orders a write with a deadline only within 5 ms of a commit, which confines this to writes in flight as the quorum goes. An old primary that survives could testify that it never committed them. That would cover pauses but not crashes, and has not been built.
- **Test:** `TestAWriteInFlightAsTheQuorumGoesDoesNotRunLate` in `internal/lab/sim`, which is expected to fail.
- **Cost:** None.
