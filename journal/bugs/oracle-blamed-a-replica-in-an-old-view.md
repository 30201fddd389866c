# The simulator blamed a replica for an entry that was committed without it

**Found by** the simulator, in seed 140128541 at `2bda7da`.

**How it showed.** "Replica 1 gave up op 20, which is committed." It had woken from a pause, and followed queued messages of view 10. View 17 had committed the entry on three other replicas.

**Cause.** The rule was wrong. No replica can know of a view that has not reached it, and that view had not counted on its copy.

**Fix.** A replica may give up a committed entry only in a view before the one in which it was committed, and only if a majority of the others have synced it. One whose acknowledgement was counted has reached that view, so the rule holds for it as before.

**Test.** `TestAReplicaInAnOldViewGivesUpAnEntryThatWasCommittedWithoutIt` in `internal/lab/sim`. The old rule fails it.

**Cost.** None.
