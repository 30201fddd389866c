# After an upgrade, the cluster's clock began at a time that had stood still

- **Found by:** the simulator: seed 7730550 at `881e14dd`.
- **How it showed:** A write took effect 24 ms after its deadline, just after the cluster had left format 2. It could have been as late as the clock had stood still.
- **Cause:** All wall clocks had been set back by an hour. In format 2 the log's time then stands still. The primary that raised the format began to count from that time, which had lost 1.6 s, while a gateway still had a true reading. A log that is ahead of the wall clocks counts as an unknown outage only from format 3 on.
- **Fix, which was undone:** It was counted as one when the format is raised too, so that the clock gained a day and no earlier deadline held good. That caused two bugs, which need only that the log was once dated over 250 ms ahead.
  An independent tester (a model) saw clients of 0.2.0 have every timely write refused. They keep a reading of the clock for 5 minutes, and no connection breaks at the switch.
  And records were dated a day ahead: seeds 280242428 and 280258932 at `f56541ea`. The likely cause is a view that begins in format 2 after the day was added, where no lead can be logged.
- **What no such fix covers:** Format 2 judges deadlines by the date. If the wall clocks fell before the switch and the log is not ahead of them, a deadline that was set by a reading from before the fall is longer by as much.
- **Fix:** A cluster in formats 1 to 3 is now stopped for its upgrade, and serves nobody until it is in format 5. No count survives that. [A lost count now ends every earlier deadline](../lost-count.md).
- **Test:** `TestACountThatBeginsBehindTheLogStretchesNoDeadline` in `internal/replica`.
- **Cost:** None.
