# A backup succeeded with no time to restore

- **Found by:** an independent test, by a model.
- **How it showed:** After a cold start with clocks 30 s slow, `backup` exited 0 and said that it could restore no time. `verify` failed, and blamed the groups of a cluster that had one.
- **Cause:** The date had fallen to before the copy's first entry. The check for a common time took a group with no times to fit any.
- **Fix:** `backup` waits up to 30 s for the date to pass that entry, and otherwise fails and names the clocks. So does `verify`. A following backup goes on copying, and reports that it is failing.
- **Test:** `TestABackupWithNoTimeAfterTheDateHasFallenIsFailing`.
- **What remains:** Each time between the fallen date and the copy's start has happened twice, and the backup has only the second. One operator gives such a time to `--until` and means the first, to undo a mistake that followed it. Another means the second. The command and the store are the same for both, and restoring the second would hand the first operator the mistake in silence. So it refuses. Only a new way to name a moment, such as a commit number, would serve both.

**Checked independently, by a model:** A bare time is ambiguous there, so the refusal is right. That does not make the restore impossible, since the store has the data. So `restore --after-clocks-fell` lets the operator choose the later one. A commit number would name a moment in only one group. See `TestABackupRestoresTheTimesAfterItsDateHasFallen`.
