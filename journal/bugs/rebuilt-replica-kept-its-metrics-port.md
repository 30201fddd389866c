# A rebuilt replica kept its old host's metrics port

- **Found by:** an independent test, by a model. Version 0.7.0 has it.
- **How it showed:** A replica was rebuilt on a spare beside another replica. The folder that `replace` or `salvage` then made for it exited with "address already in use".
- **Cause:** The cluster tells the operator's folder three of a moved replica's four addresses. The folder kept the old one for metrics.
- **Fix:** The metrics port follows the peer port, unless the operator has chosen another.
- **Cost:** None. A `cluster.toml` in which 0.7.0 has saved the wrong port keeps it, until the operator edits it.
- **Test:** `TestAMovedReplicasMetricsPortFollowsItsOtherPorts`.
