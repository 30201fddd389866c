# Commands at QoS 2 reached the program out of order

- **Found by:** an independent test, by a model.
- **How it showed:** With two filters, `mosquitto_sub -c -q 2` printed 1 2 3 5 7 9 4 6 8 10. A split did the same with one filter.
- **Cause:** Stock clients hand a message on at its PUBREL, and each PUBREL waited only for its own subscription's position.
- **Fix:** Each group has [one queue](../mqtt-delivery-queue.md). PUBRELs leave in its order, and a message at a lower QoS waits for them.
- **Test:** `TestAStockClientGetsCommandsOnceAndInOrderAsItsFiltersChange` in `test`; `TestAProgramGetsTheRecordsOfSeveralFiltersInOrder` and `TestNoPubRelPassesOneFromBeforeASplit` in `internal/edge/mqttconn`; the simulator.
