# Records' times fell after a start without some replicas

- **Found by:** the simulator: seed 280014863 at `efa37a7b`.
- **How it showed:** All wall clocks stepped 2 s ahead, and the date followed. After a start without two replicas, one of the other three having a slow clock, new records were dated 2 s back again.
- **Cause:** A backup takes its date from the clock and the last lead that it has applied, as far as the wall clocks allow. A primary keeps the date that it has. This one applied the last lead and began its term in one step, so it kept the date of the lead before, and logged that.
- **Fix:** A replica works out its date once more as its term begins.
- **Test:** `TestANewPrimaryDoesNotGoBackToTheDateBeforeTheLastLead` in `internal/lab/sim`.
- **Cost:** None.
