# The scrub crowded out writes on a slow disk

- **Found by:** an independent test, by a model, of `9cc0fc74`.
- **How it showed:** With every disk held to 2 MB/s for reads and writes together, five replicas carried 2,062 of 3,000 writes a second, and the backlog grew.
- **Cause:** The scrub began a read of 2 MiB every 250 ms, or as soon as the last had ended. On such a disk it read all the time, and a sync could wait a second behind it.
- **Fix:** Its reads shrink until they take about 50 ms, and the disk rests nine times as long as each took. The same run then carried all 3,000 (one run each). A disk that reads 2 MiB in 25 ms is scrubbed as before.
- **Not chosen:** the allowance for background work. It limits bytes a second, and not the length of one read.
- **Test:** `TestTheScrubLeavesASlowDiskToTheWrites` in the simulator: 36 writes in 20 s before, and over 250 after.
