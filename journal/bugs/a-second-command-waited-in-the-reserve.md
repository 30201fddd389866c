# A second sender's command waited behind a broadcast, in the reserve

**Found by** an independent test, by a model. No release had it.

**How it showed.** 16,000 listeners knew one address. During a broadcast, another credential sent to 300 of them. The last heard after 73 to 82% of the waiting broadcast, in four rounds of four. With `4cb9b6e4` that was 7 to 33%.

**Cause.** All flows shared the two lines of the [reserve](../waking-once.md#the-design). And a listener that waited there for one command was not added for another.

**Fix.** Each flow has its own lines, and the flows take turns. The one that is longest overdue goes first, and leaves the others as many turns as the reserve's wake-ups are needed. A listener also joins a flow that is under half as long as its own.
The same test now gives 6, 6, 8 and 17%, on a busy machine. In four simulated cases of a single broadcast, each of 30,000 gateways hears at the same tick as before.

| tried | result |
|---|---|
| Plain turns among all flows | With two broadcasts and two edges that fail a few gateways, those had not heard after 5 s. |
| Overdue flows first, in turns | The same, since both were overdue. |

**Tests.** `TestASecondSendersCommandTakesTurnsWithABroadcastInTheReserve`. `TestTwoEdgesThatFailAFewGatewaysOfALongBroadcastDelayThemByUnderFiveSeconds` now also has several commands.

**Cost.** A listener's record has 176 bytes, and not 168. An overdue broadcast gets more than an equal share: three quarters of the reserve's turns, beside one other command whose wake-ups are needed.
