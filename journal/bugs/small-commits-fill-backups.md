# Small commits filled the backups' file systems, and the cluster stalled

**Found by** an independent tester (a model). The other ways to the same stall were found by reading the code.

**How it showed.** Three replicas had a full log of 16 MiB, and the two backups had 800 KiB free on their file systems. The consumer that held the log committed after each record of 50 bytes. The backups ran out of space, and both a commit of the whole backlog and `consumers delete` timed out.
Priority writes could do the same, and so could readers' allowances, given days.

**Cause.** The primary rationed by its own disk, and guessed at its backups' only while it had room itself. Allowances had no end.
A backup with a small file system also took entries again as soon as its peers passed their budgets.

**Fix.** One rule replaces the test for a backup without room. Each replica measures its own reserve and file system, and says so in its beats (`health/disks.go`). The primary rations by the worst of the quorum that has most room.
The last eighth of a file system's reserve takes only operators' changes and commits that free more than they take. A backup without room stands aside for peers whose file systems are better off.

**Test.** In `internal/replica`: `TestCommitsOfSmallRecordsLeaveBackupsRoomForRemedies`, which now runs on file systems that really refuse writes, `TestPriorityWritesStopByTheBackupsReserveThoughThePrimaryIsFullToo` and `TestReadersThatFreeNothingLeaveRoomForRemedies`.

**Cost.** Beats use ten more bits, which 0.3.0 ignores. Its replicas count as short of space, so small commits cannot pass the budget while a quorum needs one.
In that last eighth no MQTT subscriber connects and no share opens, until space is freed or an operator releases records.
A remedy still needs room for the growth of a checkpoint, for which nothing is set aside beyond the reserve.

**A test that was replaced.** `TestLaggardThatAQuorumNeedsTakesACheckpointFirst` asked whoever led at one instant for its commit number. With this change that instant fell in a handover, after writes had gone on. It now asks the laggard itself, at the same instant.
