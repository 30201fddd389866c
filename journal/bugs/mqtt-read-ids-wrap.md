# A busy subscription would have stood still after four billion requests

**Found by** an independent tester (a model), by reading the code.

**How it showed.** It was not seen in a run.

**Cause.** The ids of its reads had 32 bits, and the edge drops a read whose id is not above the last.

**Fix.** One counter of 64 bits for the connection.

**Test.** `TestTheIDsOfReadsDoNotWrap` in `internal/edge/mqttconn`.

**Cost.** None.
