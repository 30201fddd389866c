# One group's slow commits delayed the reading of the others

- **Found by:** an independent test, by a model.
- **How it showed:** With one group's syncs at 0.7 s, a Go consumer that committed after each batch got the other groups' records 10 s late.
- **Cause:** Groups took turns, so each passed one batch for each slow commit. Four small batches had been read ahead, and a record waited behind them all.
- **Fix:** After a commit, its group lets the others' batches go first for as long as that commit took.
- **Test:** `TestOneGroupsSlowCommitsDelayTheOthersByOneWaitAtMost` in `internal/gateway/consumer`. Before, commits of 1.4 s made a delay of 7.2 s there.
- **Measured:** On real processes, one run each, the others' worst p99 fell from 6.4 to 0.2 s with syncs of 0.1 s, and from 6.2 to 3.9 s with 0.7 s.
- **Wrong guess:** At first a group gave way only to one that was not giving way itself. That passed the test and gained nothing on real processes, since quick groups give way for some milliseconds too.
- **Rejected:** Not waiting for a slow group. A program that ends after `CommitCursor` would then repeat more records than the manual says.
- **What remains:** The others still wait for one or two such commits, of up to 2 s each. The Python client now has the same rule (`test_merge.py`), which has not been measured on real processes.
