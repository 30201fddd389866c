# A move waited for ever

**Found by** an independent tester (a model).

**How it showed.** At 1 MiB/s on a busy group, the copy of a checkpoint began again and again. After a power cut that the old machine did not survive, `start --without` took the new one for the running replica.

**Cause.** While the copy paused to keep its pace, the source dropped the checkpoint, or the entries after it. The check counted any process that answered.

**Fix.** Each try that fails after it has begun a checkpoint doubles the pace of checkpoints. Counting only those that were cut short was not enough on real processes. A machine that has yet to take over counts as absent.

**Tests.** `TestASlowCopyHurriesAfterItHasLostACheckpoint` and `TestANewMachineDoesNotKeepItsGroupFromStarting`.

**Cost.** Such a checkpoint is copied faster than `--copy-rate`.
