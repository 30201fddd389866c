# A backup stopped copying a salvaged group

- **Found by:** an independent test, by a model.
- **How it showed:** A backup that ran from an `add-operator` folder never copied the group again, though the manual said that it needs no change. `status` warned, and advised a restart, which does not help.
- **Cause:** Its `cluster.toml` names the group's old history, and so refuses the new replicas, as it must refuse those of any other history.
- **Fix:** Only the manual and the warning are corrected: the folder needs the new `cluster.toml`.
- **Test:** `TestABackupFromAnotherFolderFollowsASalvagedGroup` is expected to fail.
