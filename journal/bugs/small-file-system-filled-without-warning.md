# A file system below the budget filled without a warning

- **Found by:** an independent test, by a model.
- **Cause:** the alert, the dashboard and `status` divided by `disk_budget`, while the replica itself went by the nearer of that and the file system.
- **Fix:** the replica reports the figure that it acts on, as `capacity_bytes`. A page also extrapolates the room that is left over 12 hours, and names the reader that pins the log.
  It passes over a reader that is under 5 minutes behind, since a healthy log grows too, until read records fill a quarter of the budget.
- **Of the same kind:** free blocks were counted in `f_bsize` and not `f_frsize`; systemd's `MemoryHigh` was overlooked; `init --gateways` gave only the first hour its headroom;
  `status` was silent while a replica could not save its revocations or consumers' names; and an edge was silent about a small `net.core.rmem_max`.
- **Tests:** `test/surroundings_test.go`, `deploy/prometheus/alerts_test.yml` and `TestEveryHourThatIsAdvisedFitsBeforeWritesAreRefused`. The block size, the repeat of an interrupted `fdatasync` and the edge's warning have no test.
