# A small backup passes its budget while commits need it (partly open)

**Found by** an independent tester (a model).

**How it shows.** One backup has a budget of 16 MiB, and the other replicas have more. When two of the other backups pause during writes, it grows to 18 MiB in a pause of 0.7 s, and to 28 or 52 MiB in one of 2 s.

**Cause.** A backup without room stands aside only while the others can commit without it (`standsAside`). Once they cannot, it takes entries [as far as its file system has space](returning-backup-waits-for-space.md), beginning with all that it lacks.

**Fix.** A needed backup already skipped a long backlog by a checkpoint, but only if the primary happened to have a newer one, and once in a view. One without room now has a fresh one written, each time. In the test its log grew by 138 kB before, and now by under 8 kB.

**Why it is still open.** What frees space must be committed too, and a backup cannot acknowledge that without the present state and the writes in flight. It passes its budget by those writes, and by what its checkpoints have grown since it stopped.

**A failed attempt.** A backup without room was made to take no entries, needed or not. It kept its budget, but with two others down the release that would free space was never committed: `TestABackupWithoutRoomGoesOnWhenCommitsNeedIt` and two more tests failed.

**Cost.** Commits wait while that checkpoint is written and fetched.

**Tests.** In `internal/lab/sim`: `TestANeededBackupWithoutRoomSkipsWhatWasCommittedWithoutIt`, and `TestASmallBackupStaysWithinItsBudgetWhileTwoOthersPause`, which is expected to fail.
