# A test waited for reads that had already ended

- **Found by:** a run of all tests.
- **How it showed:** `TestAStoppingEdgeSendsWaitingReadsElsewhere` never saw its 20 reads waiting. It passed 144 further runs.
- **Cause:** The edge's log shows that it lost all its links for a moment, when the reads had just begun. It then sends reads elsewhere, and the test did not repeat them. That is inferred: the answers were not recorded.
- **Fix:** A read that is sent elsewhere before the stop is repeated. The checks are unchanged.
- **Test:** The same.
- **Cost:** None.
