# A refused gateway can wait for 15 s, long after the cluster is free

**Found by** the simulator: seed 372002372, two commits before b067981, and seed 391001581 with `-moves` at `5fb6720`.

**How it showed.** With a pipeline of 1 KiB, a gateway sent nothing for over 10 s while the cluster took writes and had free slots. It had been told to retry after 12 s.

**Cause.** A full edge books a time for each request that it turns away (`book` in `edge/shed.go`), up to 15 s ahead. It reckons by the grant and the round trip of the moment, which a stall makes poor. Nothing calls the gateway back when the queue clears sooner.

**Fix.** [Repeats are no longer booked](repeats-lengthened-every-wait.md), which was the cause in the seven later seeds that were traced.
Calling gateways back would not help those in the field, which ignore a second `retry_later`. So the longest wait now follows the length of the shortage: 5 s at first, and a quarter of its age more, up to 15 s. A client adds up to half.

**Test.** `TestRefusalsDuringAStallDoNotKeepAGatewayAwayLongAfterIt`.

**Cost.** A delay. Nothing is lost.
