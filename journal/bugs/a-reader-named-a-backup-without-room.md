# The reader that held a full log had named a backup without room

**Found by** the simulator, with seed 1100 at `2034dd56`.

**How it showed.** Writes stopped for good. The consumer that held the log read from one named replica, which stayed two commits behind and refused each read.

**Cause.** A backup without room takes no entries while the others can commit without it.

**Fix.** While the cluster is full, such a backup catches up for a read that waits for it, unless its file system is within its reserve.

**Test.** `TestABackupWithoutRoomCatchesUpForAReaderOfAFullDisk`.

**Cost.** That backup may pass its budget by what a full cluster still logs. On a full file system the reader must still name another replica.
