# With a replica absent, a minority of slow clocks ran a write late, and set the date back

- **Found by:** the simulator (seed 161066713 at `cd3fe51`), and traced by an independent tester (a model).
- **How it showed:** After an outage of 25 s and `start --without`, a write with a deadline of 15 s ran. With one replica dead, a rolling restart put records' times an hour back. With one clock of three at 1970, the cluster could not be started.
- **Cause:** The date was the median of the clocks that were heard, and of an even number the lower one. A cold start set the clock for deadlines from it.
- **Fix:** A replica now works out between which two times the median of *all* clocks must lie. A cold start sets the clock to the higher. The date stays where the cluster has it for as long as that is between the two, and a backup takes it from the log. With nothing to go by, it is the median of the clocks that are not behind the log.
- **What the first fix broke:** An independent tester (a model) found two bugs in it. It took the earliest clock that was not behind the log, so one machine without a battery set the date. And it raised the clock to the higher bound even when an edge had kept counting, so one fast clock ended live deadlines. The higher bound now applies only when nothing has counted. `TestOneSlowClockOfThreeDoesNotSetTheDate` and `TestOneFastClockEndsNoDeadlineThatAnEdgeKeptCounting` show those.
- **Test:** `TestNoMinorityOfClocksStretchesADeadlineAfterAStartWithout` and `TestNoMinorityOfClocksSetsTheDateWhileAReplicaIsDown` in `internal/lab/sim`.
- **Oracle:** It took the clock for the true time unless a majority was set. Once no replica has known the clock, it now compares the date. Its check by true time is unchanged.
- **Cost:** After a cold start without a replica, a minority of fast clocks can end earlier deadlines too soon. Nothing can tell that from a longer outage.
