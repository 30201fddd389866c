# A first copy that its group outran left a gap for good

- **Found by:** a chance failure of `TestAWholeReplayOfABackupThatBeganAfterASplitIsInOrder` in CI. It did not recur in 12 runs.
- **How it showed:** `consume --from` refused a backup that had just been made: "of group 1 it has the times from 01:45:37.380 through 01:45:38.475, and from 01:45:40.198". The backup began at about 01:45:40.
- **Cause:** A first copy starts at the oldest entry that a replica has, which is the next to be deleted. If the replicas deleted the rest first, the copy began again. The fragment then counted as the backup's beginning, and the break as a gap, although both lay before the backup began. A following backup would also have raised `HarrowgateBackupGap`. The cause is inferred from that message, which the new test reproduces.
- **Fix:** The catalog notes how far each group was when its copy began. A first chain that is outrun before that, or before it has any time, is marked as a false start. Gaps and whole replays leave it out.
- **Rejected:** Deleting the fragment, since a time that was offered must stay. Having replicas keep entries for a copy, since no write may wait for a backup.
- **Test:** `TestOnlyEntriesThatAreDeletedAfterTheBackupBeganLeaveAGap`.
