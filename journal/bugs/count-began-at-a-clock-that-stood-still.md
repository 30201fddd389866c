# After an upgrade, the cluster's clock began at a time that had stood still

- **Found by:** the simulator: seed 7730550 at `881e14dd`.
- **How it showed:** A write took effect 24 ms after its deadline, just after the cluster had left format 2. It could have been as late as the clock had stood still.
- **Cause:** All wall clocks had been set back by an hour. In format 2 the log's time then stands still. The primary that raised the format began to count from that time, which had lost 1.6 s, while a gateway still had a true reading. A log that is ahead of the wall clocks counted as an unknown outage only from format 3 on.
- **Fix:** It counts as one when the format is raised too, so the clock gains a day and no earlier deadline holds good.
- **What remains:** Format 2 judges deadlines by the date. If the wall clocks fell before the switch and the log is not ahead of them, a deadline that was set by a reading from before the fall is longer by as much. A gateway uses a reading for about 10 s.
- **Test:** `TestACountThatBeginsBehindTheLogStretchesNoDeadline` in `internal/lab/sim`.
- **Cost:** If the log is over 250 ms ahead of the wall clocks at that moment, pending writes with deadlines are refused once. A client that kept running retries those that have time left.
