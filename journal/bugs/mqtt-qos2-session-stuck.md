# A session at QoS 2 stopped for good

- **Found by:** an independent test, by a model.
- **How it showed:** A subscriber with 128 unfinished deliveries came back with one more filter, or after another group's salvage. It got no record again, at any edge.
- **Cause:** The next record in order needed a packet id, and all the ids belonged to later records.
- **Fix:** Unfinished deliveries go before a new filter's backlog, and a group with an empty queue always gets an id.
- **Test:** `TestUnfinishedDeliveriesGoBeforeANewFiltersBacklog` and `TestAFullOutboxOfLaterRecordsStopsNothing` in `internal/edge/mqttconn`; the simulator.
