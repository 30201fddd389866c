# A C meter whose timer had jumped ahead never wrote again

- **Found by:** an independent test, by a model.
- **How it showed:** After a clock that began at 1970 was set, the meter renewed 2,477 times in 45 s, and stored nothing. After a jump past only the edges' certificates, it refused every edge.
- **Cause:** Each new certificate was due at once by the wrong date, and the renewal took each connection before a ticket could bring the right one. That also made a write wait 10 s for a frozen signer.
- **Fix:** The renewal takes the date from its answer, and gives its connection up for an errand's first try, once in each attempt. After refusing an edge, the meter pings with its last ticket, whose sealed reply has the date.
- **Test:** `a_timer_that_jumps_ahead_stops_nothing`, `a_timer_that_jumps_past_the_edges_certificates_is_put_right_by_the_ticket`, `a_write_by_tls_does_not_wait_for_the_signer`.
- **Without UDP or a ticket** the second case remained. The signed date would end it, but the platform has no call that checks a signature. So a date that rests on one step of the timer of over 50 days no longer judges edges, as one beyond the device's own certificate never did. The test is `a_timer_that_jumps_past_the_edges_certificates_stops_no_device_without_udp`.
- **Tried:** Keeping the date from before the step. A device that had really slept past its certificate's end would then never have found a renewal due (by reading). **Rejected:** Giving up the date once every edge is refused, since somebody on the path can bring that about.
- **Cost:** After a true sleep of over 50 days, the first dial accepts an edge whose certificate has ended since the device's own began.
- **A smaller jump** is put right by a renewal. The platform does check one signature, that of a renewed certificate, and that certificate states when it was made. So once a round of dials has failed and the last edge seems to have ended, the device renews through such an edge, and takes its date from the new certificate. It takes no date, authority or revocation from the edge itself. The tests are `a_short_jump_past_the_edges_certificates_is_put_right_by_a_renewal` and `an_edge_that_has_ended_cannot_put_the_date_back`. It costs 100 bytes, and one early renewal.
- **What remains** is a device with no renewal and no datagrams. It cannot check any signed date, and sees the same as one that has slept so long and meets a thief with an old key.
