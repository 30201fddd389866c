# A slot goes to a registration at an edge that its gateway has left

**Found by** the simulator: seed 910001485 at `a1a01ab`, and 280410283 with `-moves` at `c38d5cd4`.

**How it showed.** The table had one slot and a lease of 2 s. Four gateways in turn were given that slot and never used it, so no gateway that wanted a lease was served for 10 s.

**Cause.** Each had changed edges while it waited for a lease. Its registration stayed in the former edge's queue, and got the slot from there, where the gateway no longer heard.
The present edge asked the primary about a registration once, and then dropped its repeats. So the gateway did not learn that it had a session, which held the slot until its lease ended.

**Fix.** The edge asks the primary again at each repeat that follows a `retry_later`. That is at most two questions a second for a waiting gateway, outside the log. It has not been measured with a long queue.
A gateway that changes edges also [loses its place](place-lost-at-another-edge.md).

**Test.** `TestAGatewayLearnsOfTheSessionThatItsFormerEdgeGotForIt` in `internal/edge`.

**Cost.** A delay for gateways that want a lease while the table is full. Nothing is lost, and gateways that yield do not wait for a slot.
