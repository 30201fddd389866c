# A rolling upgrade stalled when every file system was nearly full

**Found by** a model's upgrade script, run again with 86% of each file system's reserve used.

**How it showed.** The first replica to be upgraded stayed `recovering`, for want of room, and `status --wait --except disk` failed.

**Cause.** A backup without room takes no entries while a quorum of the others has room. Replicas of the last release cannot say that they have none, and were taken to have some.

**Fix.** Before format 4, a backup goes on while the cluster is full.

**Test.** `TestABackupWithoutRoomKeepsUpWithAFullClusterOfTheLastRelease` (`internal/replica`).

**Cost.** Until the upgrade is complete, a backup of a full cluster can pass its budget, as in the last release. No format change.

**Since 0.5.0.** No node works beside 0.3.0, so this rule and its test are deleted.
