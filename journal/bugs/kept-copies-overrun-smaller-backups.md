# A primary with a larger budget copies records that its backups have no room for (open)

**Found by** an independent tester (a model). The last release does it too.

**How it shows.** Three replicas have full logs of 16 MiB. The budget of one is raised to 256 MiB, and it leads. With no writer, the backups grow to 21 or 22 MiB.

It is worse where the backups' file systems are nearly full too. With the primary's budget at four or sixteen times theirs, an append at a backup found no space, or the commit that would have ended the shortage was refused. At twice theirs neither happened.

**Cause.** The primary copies unread records to the end of the log, up to an eighth of its own budget and in steps that are sized by it (`runKeepStep`). Those copies are not rationed, and the log is trimmed only after them. Why the commit was refused has not been traced.

**Why it is open.** Beats do not carry a backup's budget. Stopping the copies whenever backups are full would also stop those that end a shortage. No fix was attempted. Raise the budgets of the backups before that of the primary.

**Test.** `TestAPrimaryWithALargerBudgetKeepsRecordsWithinTheBackupsBudgets` (`internal/replica`), which is expected to fail.
