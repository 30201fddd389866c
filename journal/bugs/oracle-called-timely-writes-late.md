# The simulator's oracle called timely writes late

- **Found by:** the simulator: seeds 270107792, 270112445 and 270130176 at `053679c`.
- **How it showed:** "Took effect past its deadline", of writes that ran before they were due by true time.
- **Cause:** One of the two checks compares the entry's clock with the true deadline. In each run a node's monotonic clock had jumped, and the cluster's clock was ahead by more than the check allowed for. An independent tester (a model) traced each gain to `checkClock`. A clock that is ahead ends deadlines early, and runs no write late.
- **Fix:** After such a jump that check compares the date, as it does after a start without replicas. The check by true time is unchanged.
- **Test:** Those seeds.
- **Cost:** None.
- **A lead:** In 270112445 the clock gained 18 hours after a jump of 49 minutes, beside one wrong wall clock. Probably the jump expired the peers' readings, so that one clock decided. That would end pending deadlines early. It has not been shown on real processes, and this check no longer sees it.
