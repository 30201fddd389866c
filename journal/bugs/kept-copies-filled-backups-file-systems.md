# The primary's copies used up the backups' last space

**Found by** an independent tester (a model). The last release does it too.

**How it showed.** Another program left 6 MiB on the backups' file systems. With no writer, the primary copied 6 MiB of unread records forward. Then `topics --delete --discard` could not commit.

**Cause.** Copies were not rationed by the quorum's file systems. They free nothing until the floor has passed a whole segment and a checkpoint has followed.

**Fix.** While a file system of the quorum is within its reserve, copies take at least half a second for what it has free. So beats and trimming keep up.
They stop at the last sixteenth of the reserve, unless a step passes four times what it copies. Stopping at the last eighth was tried, and gave up in cases that had room to finish.

**Test.** `TestCopiesLeaveTheBackupsSpaceForARemedy` (`internal/replica`).

**Cost.** On such a file system, making room takes about 3 s where it took 1 s. Where the copies would fit only by using that last sixteenth, writes wait for a reader or an operator. No format change.
