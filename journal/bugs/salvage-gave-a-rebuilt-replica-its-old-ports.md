# A salvage gave a rebuilt replica the lost machine's ports

- **Found by:** an independent test, by a model.
- **How it showed:** After a rebuild and then a move of another replica, the salvaged cluster did not start. Peers dialled the spare's address, and the replica listened at the old one.
- **Cause:** The move wrote the spare's address into the operator's copy of that replica's `node.toml`, but not into its `[listen]`. The salvage took the difference for the operator's edit.
- **Fix:** Whatever gives a replica another address in that copy also sets where it listens.
- **Test:** `TestASalvageOrRestoreIsForTheHostsThatReplicasWereRebuiltOn`.
