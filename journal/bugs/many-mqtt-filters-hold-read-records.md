# Open: gateways with many different MQTT filters hold records that all have read

- **Found by:** reading the documents, by a model.
- **How it shows:** Gateways divide one prefix among their filters in over 64 ways. A topic that all have read is not released.
- **Cause:** The cluster tracks at most 64 such divisions of a prefix.
- **Why it is open:** No fix has been tried. An exact answer would compare every division with every topic while the log is applied.
- **Test:** `TestGatewaysWithManyDifferentFiltersHoldNoTopicThatAllRead` is expected to fail.
