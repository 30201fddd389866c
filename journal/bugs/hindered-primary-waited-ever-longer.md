# A primary that was hindered again and again waited ever longer

**Found by** a reading of the code, and then shown in the simulator.

**How it showed.** A primary was cut from two backups, and its entries did not reach the other two. The fault went away and came back, each time within a minute, and the same replica led again in between, as a preferred one does. It resigned after 1.3 s the first time, and after 154 s the eighth. Writes waited as long.

**Cause.** The wait of [a primary whose quorum stores nothing](primary-kept-by-quorum-that-stored-nothing.md) doubled without a limit.

**Fix.** The doubling ends at 20 s. Slow disks still add to the wait without a limit, since their times are measured.

**Test.** `TestAPrimaryThatIsHinderedAgainAndAgainStillResignsInTime` in `internal/lab/sim/hindrance_test.go`.

**Cost.** A primary that is cut off down to a bare quorum now always resigns if its network needs over 20 s for an entry.

**Since then** that wait has gone: [paths are judged by what they deliver](../paths-between-replicas.md).
