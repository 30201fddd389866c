# A mover kept asking a source that was behind its copy

- **Found by:** the simulator.
- **How it showed:** A move never ended, and said "the source is behind this copy".
- **Cause:** The copy had a checkpoint from one replica, and needed older entries from another, which served but got no more entries. Only a refusal made the mover change its source.
- **Fix:** It turns to the next source.
- **Test:** `TestAMoverLeavesASourceThatIsBehindItsCopy` in `internal/lab/sim`.
- **Cost:** None.
