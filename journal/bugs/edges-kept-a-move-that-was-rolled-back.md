# Edges kept the address of a move that a restore had undone

- **Found by:** an independent tester (a model).
- **How it showed:** The replicas' machines were put back to snapshots from before a move, which was then called off. The edges never linked to that replica again, even after a restart with a new `node.toml`.
- **Cause:** An edge's book of moves only ever went forward. It dialled the new machine alone, and would have refused the old one's certificate.
- **Fix:** An edge sets a move aside while the cluster's revocations say that it was called off, and that the old machine was not shut out.
- **Test:** `TestAnEdgeSetsAsideAMoveThatTheClusterLostAndCalledOff` in `internal/edge/links`.
- **Cost:** None. An edge that ran through the restore still knows of the old machine's revocation, as of any other, until it is restarted.
