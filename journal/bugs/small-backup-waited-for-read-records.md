# A small backup waited for records that had been read, and counted towards the margin

**Found by** an independent tester (a model), in the change that stops a backup at its budget.

**How it showed.** Two backups had a quarter of the primary's budget. After a backlog had all been read they stayed "not whole", with nothing left to release.
Once a checkpoint had brought them level, `status` gave a margin of 2, though one more failure had writes refused.

**Cause.** Read records stay until they take a quarter of the primary's budget, unless writes are refused, and a minority of full backups refuses none. The margin looked at room only in a replica that was behind.

**Fix.** A replica says in its beats that it is full and that a release would help. The primary then keeps no read records, as when it refuses writes.
While the primary has room, `status` leaves a full backup out of the margin, and warns against restarting the others. `--wait --except disk` still passes, or budgets could not be raised one at a time.

**Tests.** `TestReadRecordsGiveWayToASmallBackup` and `TestAFullBackupThatIsLevelIsNotInTheMargin` in `internal/lab/sim`.

**Cost.** One full replica ends the time in which read records can be read again. Beats use one more bit, which 0.3.0 ignores.
