# A salvaged group's old replicas served again, and the backup followed them

- **Found by:** an independent test, by a model.
- **How it showed:** One of two groups was salvaged onto other hosts while one edge was down. The old machines and that edge came back. Both histories then acknowledged writes, and `status --wait` passed. With every edge up to date, a backup that ran from another operator's folder went back to the old replicas at its next restart, so a restore and a standby lacked all writes since the salvage.
- **Cause:** Only an edge's `node.toml` said which history a group had, and nothing ever stopped the old one. Commands looked for a later history only if the filed one did not serve. The backup began a new chain for any other history.
- **Fix:** [A serving history states that it does](../replaced-histories.md), and every edge and replica keeps and passes on that statement. Edges drop an earlier history, its replicas exit, commands follow the statement, `status` fails for such an edge, and the backup refuses a history that one in its catalog follows.
- **Cost:** With several groups, each command also asks the edges, and waits up to 100 ms more for a silent one. An edge that starts waits one more round trip for the other groups. Each edge dials the old addresses every 2 s. A started salvage can no longer be undone by putting the old files back: the old data must be salvaged.
- **Test:** `TestAnEdgeThatMissedItsGroupsSalvageStopsTheOldReplicas`, `TestEdgesStopASalvagedGroupsOldReplicasAtTheirOldAddresses`, `TestAnOlderFolderNeverGoesBackToASalvagedGroupsOldReplicas`, and the tests of `internal/ops/salvaged`.
