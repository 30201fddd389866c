# A listener was slow to use an edge that had returned

- **Found by:** an independent test, by a model.
- **How it showed:** An edge was down for 100 s. Five seconds after its return the other two froze, and a C meter's command waited 18 s. The Go listener did the same in the simulator.
- **Cause:** Both paused for a quarter of the outage between tries, though with three edges that left them no spare.
- **Fix:** While another edge answers, they pause for a 32nd of the outage, and at most 5 minutes.
- **Test:** `TestAnEdgeThatHasReturnedSoonWakesTheValves`, and `an_edge_that_has_returned_soon_wakes_the_device` in C.
- **Cost:** By arithmetic, about 550 tries in the first day without one edge, of a few hundred bytes each. **Still open:** after an outage of over 160 s, the gap exceeds 5 s.
- **Why it is open:** The returned edge has no flow to the listener, so one of them must ask or be told. A try in every 5 s is about 5 MB a day for each listener, by arithmetic, which is its month's data. Having the other edges tell all their listeners of a return was not built.
