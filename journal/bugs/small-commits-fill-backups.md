# Small commits fill the backups' file systems, and the cluster stalls

**Open. Found by** an independent tester (a model).

**How it shows.** Three replicas had a full log of 16 MiB, and the two backups had 800 KiB free on their file systems. The consumer that held the log committed after each record of 50 bytes. The backups ran out of space, and both a commit of the whole backlog and `consumers delete` timed out.

The last release stalls too. With 2,000 KiB free, so that the backups still have their reserve, the stall came back with the fix that lets [small commits drain a full disk](small-commits-never-drained-full-disk.md): a build from before it recovered (one run each).

**Cause.** `mayOverrun` (`internal/replica/ration.go`) looks only at the primary's file system, and `space` (`budget.go`) heeds backups without room only while the primary is not full itself. So commits that take more than they free use up what the backups keep for remedies.

**Fix.** None yet. It was found too late to test a change to the rationing. The primary would have to stop such commits while a quorum still has room for a remedy.

**Test.** `TestCommitsOfSmallRecordsLeaveBackupsRoomForRemedies` (`internal/replica`) is expected to fail. It shows the backups losing that room, not the stall that follows.
