# Commands queued behind a silent cluster

- **Found by:** an independent test, by a model, at `4935ae46`.
- **How it showed:** With the replicas frozen, twelve `credential issue` commands took 24 s, against 0.6.
- **Cause:** Each waited 2 s for the cluster while it held the folder's lock.
- **Fix:** A command that needs no cluster asks before it takes the lock. If nobody answered, and it got the lock within 30 s, it does not ask again. An answer counts only under the lock, since another command may have rotated the authority.
- **Test:** `TestIssuingWaitsForASilentClusterWithoutHoldingTheFolder`.
- **Cost:** One more handshake with the replicas for each such command.
