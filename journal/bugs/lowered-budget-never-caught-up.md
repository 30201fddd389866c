# A backup whose budget was lowered never caught up

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** Budgets went from 512 to 64 MiB, one replica at a time, while 95 MiB that had been read lay behind one unread record. The first backup stayed behind for good.
- **Cause:** The primary copies unread records only when the log is long for its own budget.
- **First attempt:** It copied whenever a backup was full. Sized by its own budget, it then copied far more than the backup could hold, in entries that took the backup past its budget.
- **Fix:** Heartbeats say each replica's budget, in six spare bits. The primary copies by a full backup's budget when it has no need of its own.
- **Test:** `TestABackupWhoseBudgetIsLoweredCatchesUpPastAnUnreadRecord` in `internal/replica`. Some of the simulator's seeds lower budgets.
- **Cost:** The budget is rounded down by up to 30%. A backup of 0.4.0 does not say its own, and is taken to have the primary's.
