# A rebuild under load took twice the retained log

- **Found by:** an independent test, by a model, at `4935ae46`.
- **How it showed:** At 130,000 writes a second, a spare's folder reached 1,324 MiB of a budget of 1,024. On a file system a tenth larger than the budget it ran out of space, and was called unfit.
- **Cause:** A busy log is copied at twice the rate of its writes, so the sources replace all of it meanwhile. The copy trimmed only at its end.
  It also kept one checkpoint too many. A checkpoint within its log was written a second time, and the received file stayed, uncounted, until the next start.
- **Fix:** After each piece the copy trims to what its source has released, and makes room as a replica does. If its own checkpoint holds that back, and three quarters of the budget are used, it takes a newer one. A received checkpoint is adopted by a rename.
- **Found while fixing:** A copy that was level took a newer checkpoint, which lay beyond its head. It noticed the hole only at the end, filled it, and began again, by when there was a newer checkpoint still. With a copy that gained slowly, that never ended. The hole is now filled at once.
- **Not chosen:** Starting the node early, so that it writes checkpoints of its own. It would have to apply all that was written during the copy, at twice the rate of a group that may be saturated.
- **Test:** `TestAMoveInABusyGroupStaysWithinTheBudget`, at four distances. Before the fix the copies took 268,000 to 931,000 bytes of 262,144.
- **Cost:** A copy that barely gains on the log fetches one more checkpoint each time that the log is replaced. In the simulator one such move took 13.6 s, and 9.1 before. A slower one [never ended](a-slow-copy-never-ended.md).
