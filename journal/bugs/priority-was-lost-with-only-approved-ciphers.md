# Priority was lost under `GODEBUG=fips140=only`

**Found by** reading.

**How it showed.** The kernel gives priority credentials' datagrams a socket of their own, by one byte of the ticket's nonce. In that mode the byte was random, so an edge that was short of time dropped them like any others.

**Cause.** The only GCM that the mode allows draws the whole nonce itself.

**Fix.** The edge seals the ticket again until the nonce has the right mark, and discards the others. So a priority ticket's nonce has 88 random bits, as it has outside that mode.

**Not chosen.** A mark outside the nonce would change the ticket's format, which edges of 0.7.0 must open.

**Test.** `TestPriorityTicketsAreMarkedWithOnlyApprovedCryptography`.

**Cost.** In that mode, about 256 encryptions for each priority ticket. Tickets that were issued earlier stay unmarked until they are renewed.
