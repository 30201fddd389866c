# Gateways with many different MQTT filters held records that all had read

- **Found by:** reading the documents, by a model.
- **How it showed:** Gateways divided one prefix among their filters in over 64 ways. A topic that all had read was not released.
- **Cause:** The cluster compared a topic with at most 64 such divisions, to bound the work of applying an entry.
- **Fix:** In format 6 an index finds the filters that match the topic. Their counts mostly decide. Otherwise the divisions are compared, once for all the topics that have those filters.
- **Test:** `TestGatewaysWithManyDifferentFiltersHoldNoTopicThatAllRead` in `internal/replica/broker`.
- **Cost:** That comparison goes through every division of the prefix, and is made again after a gateway changes its filters.
