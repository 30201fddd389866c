# One fast wall clock could raise the cluster's clock in a cold start

- **Found by:** the simulator: seed 270112445 at `053679c`. It was first taken for a fault of the oracle, which was loosened.
- **How it showed:** After a start without two replicas the clock was 18 hours ahead, as one of the three wall clocks was. That ends every pending deadline. It runs no write late.
- **Cause:** A new primary raises the clock to the median of the wall clocks that are not behind the log. A node's count was 49 minutes ahead, and the entry that opened the cold start had that time, before any lead was logged. So both right clocks looked behind the log, and the fast one was left.
  Reading the code showed a second way. A primary that is frozen for 3 s just then has only expired readings of its peers' clocks, and went by its own.
- **Fix:** Wall clocks are compared with the last entry that has a date. A cold start uses expired readings too.
- **Test:** `TestACountThatIsAheadDoesNotLeaveOneFastClockToDecide` and `TestAPrimaryThatIsFrozenInAColdStartDoesNotGoByItsOwnClock` in `internal/lab/sim`.
- **Oracle:** A jump no longer lets it subtract the log's lead. It now also bounds the time of every entry: ahead by at most twice the monotonic jumps, since one adds to a node's count and to its readings of its peers. It allows for a fast wall clock, or the day of an unknown outage, only once no replica has known the clock.
  A fast wall clock may also decide after a start without replicas, if a jump has dated the log ahead. Two right clocks behind such a log look like two slow ones behind a right log, and the later time is the safe one.
- **Cost:** None.
