# A C listener on TLS stayed at an edge that was cut off

- **Found by:** an independent test, by a model.
- **How it showed:** No reading and no command passed for as long as the cut lasted, though two other edges worked.
- **Cause:** A refused read moved only datagrams to another edge. Each refusal also counted as a sign of life for the unanswered write.
- **Fix:** After a second refusal of a fetch or a position, it hangs up and dials the next edge. It keeps each connection for a quarter of the time that the refusals have lasted.
- **Test:** `a_listener_on_tls_leaves_an_edge_that_is_cut_off`, `a_day_of_refused_reads_takes_few_handshakes`.
- **Cost:** Under 200 handshakes in a day on which every edge refuses. Meters of 0.7.0 still stay.
