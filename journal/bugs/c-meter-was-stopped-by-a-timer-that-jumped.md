# A C meter whose timer had jumped ahead never wrote again

- **Found by:** an independent test, by a model.
- **How it showed:** After a clock that began at 1970 was set, the meter renewed 2,477 times in 45 s, and stored nothing. After a jump past only the edges' certificates, it refused every edge.
- **Cause:** Each new certificate was due at once by the wrong date, and the renewal took each connection before a ticket could bring the right one. That also made a write wait 10 s for a frozen signer.
- **Fix:** The renewal takes the date from its answer, and gives its connection up for an errand's first try, once in each attempt. After refusing an edge, the meter pings with its last ticket, whose sealed reply has the date.
- **Test:** `a_timer_that_jumps_ahead_stops_nothing`, `a_timer_that_jumps_past_the_edges_certificates_is_put_right_by_the_ticket`, `a_write_by_tls_does_not_wait_for_the_signer`.
- **Cost:** None. **Still open:** the second case without UDP, or once that ticket has ended. The signed date would end it, but the platform has no call that checks a signature.
