# Full disks held up the rebuild of a dead replica

**Found by** an independent test, by a model.

**How it showed.** A stopped consumer had filled five equal budgets, and a backup died. Its spare copied the log, and then waited for as long as the disks were full.

**Cause.** Replicas differ by a few mebibytes. A backup that is full under a primary that is not counts as troubled, and a move waited until no other replica was.

**Fix.** A move does not wait for a replica whose only trouble is that. It is level, and votes. Nor does a lost replica's rebuild wait for one that has fallen behind for lack of room, which a test of the same mistake showed.

**Test.** `TestAReplicaIsRebuiltWhileABackupIsFullerThanThePrimary` and `TestAReplicaIsRebuiltWhileAnotherHasFallenBehindForLackOfRoom`.

**Cost.** None known.
