# A late hint put off a gateway's repeat for 12 s

**Found by** the simulator: seed 630006371 at `4ad82004`.

**How it showed.** After an outage, the cluster had taken writes for 10 s and one gateway had sent nothing.

**Cause.** When an edge hints that it cannot read a ticket, the client allows four round trips for a handshake before it repeats. It took the hint's own delay for the round trip, and this hint had been held up for 3 s.

**Fix.** That delay counts for at most 1 s, or twice the link's measured round trip.

**Test.** `TestALateHintDoesNotPutOffARepeatForLong` in `internal/gateway`.

**Cost.** On a link that has suddenly become that slow, the first write after a salvage is more often unknown.
