# A new edge did not say that a position was a gateway's

- **Found by:** an independent tester (a model), once, in a rolling upgrade of two groups.
- **How it showed:** A gateway's `PUT /v1/positions/cmd` was answered `not_found`, though the position existed, two seconds after an edge had started. Later calls succeeded. The upgrade had no part in it. An open in its place made a second position of that name among the consumers', which started at the oldest record and which nothing would advance.
- **Cause:** A command about a position says how much of the log its edge had heard of when the client connected. That was 0 if the edge had yet to hear from the first group. A command with 0 has the layout of format 1, which has no flag for gateways, so the primary looked the name up among the consumers' names. This held for a connection's first such command, at every door. In 0.3.0 a gateway's deletes alone were dated so.
- **Fix:** It says at least 1, which is before anything that a client can do. A position that exists is then too new to raise or delete, so that first call gets `retry_later`.
- **Test:** `TestAGatewayThatConnectedBeforeItsEdgeHeardAnythingKeepsItsOwnPositions` in `internal/edge`.
- **Cost:** None.
