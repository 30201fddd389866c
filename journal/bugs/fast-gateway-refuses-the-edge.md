# A gateway whose clock was years ahead refused a valid edge

- **Found by:** a review, and shown on real processes by an independent test, by a model.
- **How it showed:** A gateway had no ticket, and its clock was past the end of the edge's certificate but not of its own. It took the edge's for expired.
- **Cause:** A gateway with a right clock, which meets a thief with an expired key, sees the same. Whatever date the edge tells, the thief could tell.
- **Fix:** The Go and Python clients then send a nonce through that edge, and the signer answers with the date under the authority's signature. They use the earlier of that and their clock.
- **Still open:** While no signer runs, nothing tells the two cases apart, and the gateway refuses the edge.
- **Tests:** `TestOnlyTheAuthorityConvincesAGatewayThatItsClockIsAhead`, `test_a_clock_past_the_end_of_the_edges_certificate`.

**Checked independently, by a model:** The argument does not hold. A thief with an expired edge's key has no replica's key, and a true edge can reach the replicas while no signer runs.
Left to try: most replicas of a group sign the nonce and the date, which only a thief with that many replicas' old keys could forge. Or no gateway's certificate is issued to outlast the edges', so that the case cannot arise.
