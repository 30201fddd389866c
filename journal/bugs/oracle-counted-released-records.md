# The simulator took deleting released records for releasing them

- **Found by:** seed 4076 with `-focus mqtt,salvage`, at `17a59e9c`.
- **How it showed:** "a successor had 82 records from before its salvage, and has 23, though the restore is unfinished".
- **Cause:** The oracle's. The parent's last entries had raised the floor above those 59, and they had been read. A released record is served until its entry is deleted, which here came between the oracle's two readings.
- **Fix:** The oracle requires that every record stays which is unread, or above the first reading's floor. Requiring an equal floor in both readings failed 2 seeds of 250, which we did not trace; the old oracle had not asked for that.
