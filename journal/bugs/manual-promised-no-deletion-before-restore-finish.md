# The manual promised that an unfinished restore deletes nothing

**Found by** an independent test, by a model. The simulator had earlier seen the floor rise during an unfinished restore, in 2 of 250 seeds. Those seeds were not run again.

**How it showed.** After a salvage and before `restore finish`, writes filled half of the disk budget, and 1,266 records that the cluster had served were deleted. All had been released before the salvage. No record vanished that was unread at the salvage, or written later.

**Cause.** The sentence was wrong. An unfinished restore stops releases. The primary still copies unread records forward, after which the log is trimmed over what was released before.

**Fix.** The manual and the guarantees now say that no further record is released, and that released ones may be deleted.

Stopping the copies was the alternative. But a release is final: the lost cluster had committed it too, so no name or limit from the lost time can have held those records.
Keeping them would protect no reader's right, and would fill the disk sooner while nothing else can be freed.

**Test.** `TestAnUnfinishedRestoreReleasesNothing` already checks the rule as it is now worded.

**Cost.** None. No behaviour changed.
