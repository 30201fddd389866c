# A standby of 0.5.0 was promoted without the writes of format 6

- **Found by:** reading the code, by a model.
- **How it showed:** `promote` warned that the backup may have more, and succeeded. That cannot be undone.
- **Cause:** It took a replica that cannot read the backup's format for one whose store is lost.
- **Fix:** It refuses until the nodes are upgraded.
- **Test:** `TestAReleasesBackupAndStandbyStopLoudlyAtTheSwitchAndLoseNothing`.
- **What remains:** The `promote` of 0.5.0 still only warns. `TestAReleasesOwnPromoteRefusesAStandbyThatStoppedAtTheSwitch` is expected to fail.
