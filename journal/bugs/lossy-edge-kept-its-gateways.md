# An edge that lost packets kept its gateways

- **Found by:** an independent test, by a model.
- **How it showed:** With 25 to 40% loss from one edge to the replicas, the fleet's p99 stayed at about 40 s.
- **Cause:** The edge gave up only after one batch had outlived two links. A trickle of answers reset that, and it went on saying `Held`.
- **Fix:** [Edges test their paths](../half-working-paths.md), and learn from the replicas whether another does better.
- **Tests:** `TestAHalfWorkingPathCostsGatewaysAtMostTwoSecondsMoreThanItsLoss` and `TestGatewaysWhoseDatagramsAreBlockedSoonLeaveAnEdgeWhoseBatchesDoNotArrive` in `internal/lab/sim`.
