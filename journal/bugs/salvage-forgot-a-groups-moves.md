# After a group's salvage, other folders lost its moved replicas

- **Found by:** an independent test, by a model.
- **How it showed:** A group's replicas were moved, and later it was salvaged. A backup on an `add-operator` folder stopped copying it, and that folder's `status` said that it had no primary.
- **Cause:** Such a folder learns of new hosts only from the moves that the nodes report. The salvage wrote each `node.toml` without its move.
- **Fix:** A replica that had moved is in the new history as one that moved with its new certificate.
- **Test:** `TestAnotherFolderFindsAMovedReplicaAfterItsGroupsSalvage`.
