# A small backup passes its budget while commits need it (open)

**Found by** an independent tester (a model).

**How it shows.** One backup has a budget of 16 MiB, and the other replicas have more. When two of the other backups pause during writes, it grows to 18 MiB in a pause of 0.7 s, and to 28 or 52 MiB in one of 2 s.

**Cause.** A backup without room stands aside only while the others can commit without it (`standsAside`). Once they cannot, it takes entries [as far as its file system has space](returning-backup-waits-for-space.md), beginning with all that it lacks.

**Why it is open.** What frees space must be committed too, and a backup cannot acknowledge that without the entries before it. Holding it to its budget would stop every remedy. A checkpoint in place of the committed ones would lessen the excess. But the writes that are in flight when the others pause must still be stored here, or none after them can commit. No fix was attempted.

**Test.** `TestASmallBackupStaysWithinItsBudgetWhileTwoOthersPause` (`internal/lab/sim`), which is expected to fail.
