# A gateway that waited for a lease lost its place when it changed edges

- **Found by:** the promise check, and staged by an independent tester (a model).
- **How it showed:** A wait for a lease took 46 s against a limit of 32. Staged, the gateway that had waited longest was served last of five.
- **Cause:** Only the edge knew how long a registration had waited.
- **Fix:** Every edge already asks the primary whether a registration needs a slot. The primary now remembers the first such question, and tells its age. A field in the request was not chosen: deployed gateways lack it, and others could lie.
- **Test:** `TestAGatewayKeepsItsPlaceWhenItChangesEdges` in `internal/edge`.
- **Cost:** Up to 8 MiB at the primary. A gateway that changes edges after a change of primary keeps only its wait under the new one.
