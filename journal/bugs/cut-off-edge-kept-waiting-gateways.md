# An edge that was cut off kept the gateways that waited for a slot

- **Found by:** an independent tester (a model), on real processes, with links of 200 ms round trip.
- **How it showed:** One of two edges lost every replica. Gateways on TLS that had just restarted stayed there for 67 s, and those that waited for a lease stayed until the cut ended, though the other edge had free slots.
- **Cause:** The edge withheld its pongs, but still told waiting registrations `retry_later` every half second. A client takes any answer for progress, so it never missed a pong, and its limit of 30 s for an edge that answers no request began anew each time.
- **Fix:** While another edge may do better, an edge gives a gateway on a stream or datagrams no answer of its own (`mayAnswerAlone`). So every answer that such a gateway gets is the primary's, or from an edge that is as good as any.
- **Second find:** The simulator's new fault showed a gateway with a large window that stayed for good: each pong during the upload of a repeat put off the limit of 30 s. The Go client now does that only for the first upload. Python never did. `TestALargeWindowLeavesAnEdgeThatAnswersOnlyPings` in `internal/gateway` has the case.
- **Not changed:** What clients make of `retry_later`. Gateways in the field cannot be upgraded, so the edge had to change anyway. A client cannot tell whose `retry_later` it has. One that counted none as progress would leave a healthy edge's queue every 30 s, and lose its place.
  HTTPS calls must be answered, and get 503. The MQTT door already disconnects a client after 15 s of refusals.
- **Test:** `TestAnEdgeThatIsCutOffMakesUpNoAnswerForAWaitingGateway` in `internal/edge`, and `TestGatewaysThatWaitForALeaseLeaveAnEdgeThatIsCutOff` in the simulator. Some of its seeds now cut an edge off until every gateway has been served.
- **Cost:** An edge that hears only a minority sheds in silence, so in such an outage gateways repeat by their own back-off, and not at the edge's hint.
