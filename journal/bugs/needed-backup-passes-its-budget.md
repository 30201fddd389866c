# A small backup passes its budget while commits need it (open)

**Found by** an independent tester (a model).

**How it shows.** One backup has a budget of 16 MiB, and the other replicas have more. When two of the other backups pause during writes, it grows to 18 MiB in a pause of 0.7 s, and to 28 or 52 MiB in one of 2 s.

**Cause.** A backup without room stands aside only while the others can commit without it (`waitsForRoom`). Once they cannot, it takes entries without a bound, beginning with all that it lacks.

**Why it is open.** What frees space must be committed too, and a backup cannot acknowledge that without the entries before it. Holding it to its budget would stop every remedy. Taking a checkpoint in place of those entries might bound it. No fix was attempted.

**Test.** `TestASmallBackupStaysWithinItsBudgetWhileTwoOthersPause` (`internal/lab/sim`), which is expected to fail.
