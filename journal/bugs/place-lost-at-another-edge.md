# A gateway that waits for a lease loses its place when it changes edges (open)

- **Found by:** the promise check, and staged by an independent tester (a model).
- **How it showed:** A wait for a lease took 46 s against a limit of 32. Staged, the gateway that had waited longest was served last of five.
- **Cause:** Only the edge knows how long a registration has waited.
- **Fix:** Not yet attempted. The client would have to say how long it has waited, which needs a new field and a bound on what it may claim.
- **Test:** `TestAGatewayKeepsItsPlaceWhenItChangesEdges` in `internal/edge`, which is expected to fail.
- **Cost:** None.
