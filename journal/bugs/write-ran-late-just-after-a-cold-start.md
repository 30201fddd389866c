# Open: a write ran 40 ms late just after a cold start

- **Found by:** the simulator: seed 280437015 at `977cd489`.
- **How it showed:** Every replica's wall clock was set back by 2 s, and then all lost power. A write that was queued just after the cold start took effect in an entry that was made 40 ms after it was due.
- **Cause:** Not established. The cluster's clock was about 100 ms behind the true time after that start. A gateway that still used a reading from before it would stamp a deadline that much too late, as in [a related bug](deadlines-outlived-a-fall-of-the-clock.md).
- **Fix:** None has been tried.
- **Test:** `TestAWriteJustAfterAColdStartDoesNotRunLate` in `internal/lab/sim`, which is expected to fail.
- **Cost:** None.
