# The simulator's oracle called timely writes late

- **Found by:** the simulator: seeds 270107792, 270112445 and 270130176 at `053679c`.
- **How it showed:** "Took effect past its deadline", of writes that ran before they were due by true time.
- **Cause:** One of the two checks compares the entry's clock with the true deadline. In each run a node's monotonic clock had jumped, and the cluster's clock was ahead by more than the check allowed for. Why it gained that much was not traced. A clock that is ahead ends deadlines early, and runs no write late.
- **Fix:** After such a jump that check compares the date, as it does after a start without replicas. The check by true time is unchanged.
- **Test:** Those seeds.
- **Cost:** None.
