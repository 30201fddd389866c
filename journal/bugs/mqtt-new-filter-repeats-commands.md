# A wider filter brought delivered commands again

- **Found by:** an independent test, by a model.
- **How it showed:** A persistent session resumed with one more, overlapping filter, and its program got every command that was still in the log.
- **Cause:** A subscription passed only what another had sent on the same connection.
- **Fix:** A later subscription also passes what lies before an earlier one's position, and the session keeps how far its ended subscriptions had come. The rule has one direction, since a gateway's new filter can start after what another of its sessions has acknowledged.
- **Test:** `TestAStockClientGetsCommandsOnceAndInOrderAsItsFiltersChange` in `test`; `overlap_test.go` in `internal/edge/mqttconn`; the simulator.
