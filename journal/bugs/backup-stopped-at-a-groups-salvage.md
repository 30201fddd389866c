# A backup stopped copying a salvaged group

- **Found by:** an independent test, by a model.
- **How it showed:** A backup that ran from an `add-operator` folder never copied the group again, though the manual said that it needs no change. `status` warned, and advised a restart, which does not help.
- **Cause:** Its `cluster.toml` names the group's old history, and so refuses the new replicas, as it must refuse those of any other history.
- **Fix:** A salvage adds the date to the group's id, where it drew a new one at random. So any folder can tell a later history from an earlier one. If its own history does not serve, and a replica has the authority's certificate for a later one that does, every command takes that one.
- **Rejected:** Taking whichever history the edges use. Between a salvage and its installation they use the old one, and the salvaging folder would go back to that.
- **Limit:** The ids that 0.5.0 drew have no order, so after its salvage the folder still needs the new `cluster.toml`.
- **Test:** `TestABackupFromAnotherFolderFollowsASalvagedGroup`, with two salvages in a row, also on either side of a split.
