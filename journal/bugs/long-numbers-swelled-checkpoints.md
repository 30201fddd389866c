# Long commit numbers made checkpoints over half as large again

**Found by** a model's script for another bug, whose set-up no longer fitted its disk budget.

**How it showed.** With 300,000 topics a checkpoint took 14 MB, against under 9 MB in the last release. Two of them left so little of a budget of 48 MiB that a writer was refused after 12 MB.

**Cause.** Since [commit numbers follow the date](commit-numbers-reused-or-lowered.md) each takes 7 bytes, and a checkpoint has up to five for every topic.

**Fix.** In format 4 they are written as steps from one to the next (`broker/series.go`).

**Test.** `TestLongCommitNumbersDoNotSwellACheckpoint` and `TestACheckpointOfFormat4WithWholeNumbersLoads` (`internal/replica/broker`).

**Cost.** A flag in the checkpoint's format number. Checkpoints without it still load.
