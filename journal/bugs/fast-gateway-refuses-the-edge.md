# A gateway whose clock was years ahead refused a valid edge

- **Found by:** a review, and shown on real processes by an independent test, by a model.
- **How it showed:** A gateway had no ticket, and its clock was past the end of the edge's certificate but not of its own. It took the edge's for expired.
- **Cause:** A gateway with a right clock, which meets a thief with an expired key, sees the same. Whatever date the edge tells, the thief could tell.
- **Fix:** The Go and Python clients then send a nonce through that edge, and the signer answers with the date under the authority's signature. They use the earlier of that and their clock.
- **Second fix:** That made such a gateway's writes wait for the signer. An independent review, by a model, pointed out that a true edge can also reach the replicas. Three of one group now sign the nonce and the date if no signer answers.
- **Third fix:** With one of three replicas down, the cluster took writes and the gateway still waited. Two witnesses would let two discarded machines of five do. So a replica's certificate now states its group's size, and most of that many are enough.
- **Rejected:** Ending gateways' certificates with the edges' would make the whole fleet expire on one day.
- **Limit:** A certificate from 0.7.0 states no size until `renew` replaces it, and counts as one of five. A replica on a spare's certificate is no witness.
- **Tests:** `TestOnlyTheAuthorityOrMostReplicasConvinceAGatewayThatItsClockIsAhead`, `TestAFastGatewayLearnsTheDateWhileNoSignerAndOnlyTwoReplicasRun`, `test_replicas_state_the_date_while_no_signer_runs`.
- **Cost:** Somebody with the expired keys of an edge and of most of a group's replicas can pose as an edge to a client, until that client next renews.
