# Log was released before it was backed up, on a nearly empty disk

- **Found by:** reading the code, by a model.
- **How it showed:** A following backup that fell a quarter of the budget behind got a gap.
- **Cause:** Releasing took no account of backups.
- **Fix:** See [the decision](../backups.md#keeping-log-for-a-backup).
- **Test:** `TestTheClusterKeepsLogForAFollowingBackupWhileItHasRoom`.
- **Cost:** About half the budget is used while a backup is behind, or stopped and not forgotten.
