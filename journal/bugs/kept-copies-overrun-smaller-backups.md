# A primary with a larger budget copied records that its backups had no room for

**Found by** an independent tester (a model). The last release does it too.

**How it showed.** Three replicas had full logs of 16 MiB. The budget of one was raised to 256 MiB, and it led. With no writer, the backups grew to 21 or 22 MiB.
Where their file systems were nearly full too, the commit that would have ended the shortage failed.

**Cause.** The primary copies unread records to the end of the log, up to an eighth of its own budget and in steps that are sized by it. Those copies are not rationed, and the log is trimmed only after them.

**Fix.** While only its backups are full, the primary sizes the copies by the budget that its log would have filled when they became so (`keepingBudget`).

**Test.** `TestAPrimaryWithALargerBudgetKeepsRecordsWithinTheBackupsBudgets` and `TestAPrimaryWithALargerBudgetLeavesBackupsRoomForRemedies` (`internal/replica`).

**Cost.** No format change. At first this also applied where the backups' file systems were short, which [stopped writes](kept-share-shrank-on-crowded-backups.md).
