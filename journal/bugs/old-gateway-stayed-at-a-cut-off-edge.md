# A gateway of 0.4.0 with a large window could stay at a cut-off edge

**Found by** reading the code, by a model.

**How it showed.** That client leaves an edge that answers no write for 30 s, but each pong during a repeat of over 8 KiB starts that time anew.

**Cause.** An edge that hears no majority answers the pings of all but a few scouts, until most of those leave. If they cannot, nothing else ended the stay. Five such gateways alone, which were all scouts, left within 8 s.

**Fix.** After 30 s that edge ignores the pings of a client from before `harrowgate/5` that has over 8 KiB in flight.

**Test.** `TestAnOldGatewayWithALargeWindowIsSentAwayThoughNoScoutLeaves`.

**Cost.** If a majority is dead for that long, those gateways connect anew, as later clients do.
