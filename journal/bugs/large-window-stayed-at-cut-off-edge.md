# A gateway with a large window stayed at a cut-off edge

**Found by** an independent tester (a model).

**How it showed.** With over 8 kB in flight, gateways took 31 to 61 s to leave an edge that reached no replica.

**Cause.** Such an edge is silent to a few scouts for 3 s. A client allows an upload up to 6.5 s more, so no scout ever looked elsewhere.

**Fix.** The edge adds the same allowance to a scout's silence. That also serves clients that are already in the field.

**Test.** `TestScoutWithALargeWindowIsLeftInSilenceUntilItLooks`.

**Cost.** A round of scouts can last 9.5 s.
