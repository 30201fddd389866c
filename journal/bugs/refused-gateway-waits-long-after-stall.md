# A refused gateway can wait for 15 s, long after the cluster is free (open)

**Found by** the simulator: seed 372002372, two commits before b067981, and seed 391001581 with `-moves` at `5fb6720`.

**How it showed.** With a pipeline of 1 KiB, a gateway sent nothing for over 10 s while the cluster took writes and had free slots. It had been told to retry after 12 s.

**Cause.** A full edge books a time for each request that it turns away (`book` in `edge/shed.go`), up to 15 s ahead. It reckons by the grant and the round trip of the moment, which a stall makes poor, and books each repeat again. Nothing calls the gateway back when the queue clears sooner.

**Fix.** None has been tried. A lower bound on the wait would change how a truly overloaded edge spreads its gateways, so it needs measuring under overload. Booking once for each credential would remove a part.

**Test.** `TestRefusalsDuringAStallDoNotKeepAGatewayAwayLongAfterIt`, which is expected to fail. It shows the long wait, by repeats.

**Cost.** A delay. Nothing is lost.
