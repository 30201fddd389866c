# A gateway whose clock is years ahead refuses a valid edge

**Found by** a review, and shown on real processes by an independent tester (a model). No program can avoid it, so it is a [stated condition](../../docs/reference/guarantees.md#what-the-promises-assume).

**How it shows.** A gateway has no ticket, and its clock is past the end of the edge's certificate but not of its own. It takes the edge's for expired.

**Why it stays.** A gateway with a right clock, which meets a thief with an expired edge's key, sees the same clock, the same two certificates and the same handshake. Whatever time the edge told, the thief could tell. Clients have no list of revoked edges, so expiry is all that ends a stolen key for them, and accepting one case accepts the other. Only a fresh statement by the authority could tell them apart, and its key is kept off the nodes.

The refusal is the safe side: no write is lost, and the error names the dates. It ends when the clock is set, or `renew` gives the edges certificates that outlast the gateway's.

**Test.** A case of `TestGatewayJudgesAnEdgesCertificateWhateverItsClockSays` in `client`, which requires the refusal.
