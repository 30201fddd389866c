# An old edge at an address that the successor kept was never told

- **Found by:** an independent test, by a model.
- **How it showed:** A restore or a salvage with `--replace-parent` kept the edges' addresses. One edge's machine was down, and came back with its old folder, beside the old replicas. Both clusters acknowledged HTTPS writes for good, and `status` passed.
- **Cause:** `folders.ParentEdges` left out every address that the successor listed, whether or not the new edge had been installed there.
- **Fix:** Edges, the signer and `restore finish` visit those addresses too. An edge closes a visit from its own cluster without counting a refusal, and no further visitor is tried there. `status` fails while an edge of another cluster answers at a listed address.
- **Cost:** In a successor that keeps its addresses, each edge makes a handshake with each edge every 2 s, until `parent-edges.txt` is deleted. Edges' folders that 0.7.0 wrote still lack those addresses, so there only the signer and `restore finish` visit them.
- **Test:** `TestAnOldEdgeAtAnAddressThatTheSuccessorKeepsIsTold`, `TestASuccessorsVisitsToItsOwnEdgesAreNoRefusals`.
