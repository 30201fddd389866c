# A later MQTT message was published before an ended filter's unfinished one

- **Found by:** the simulator, with seed 840057570 at `f2a286d5`, alone among about 55,000.
- **How it showed:** A subscriber at QoS 2 gave up a filter while one of its deliveries was unfinished, and connected again. It was sent a later record of another filter first, and the older one after it. The PUBRELs were in order. But a library that hands a message over at its PUBLISH would get the two out of order, and a gateway had two deliveries under way where it is promised one.
- **Cause:** An inherited delivery joins the queue once every filter has read past its record. The edge looked for such deliveries just after it had written the next PUBLISH. If the last filter's answer both passed the older record and let the later one go, that was too late.
- **Fix:** The edge looks before it judges each record, in `sendRecords`. That also keeps a message at a lower QoS behind the older one.
- **Tests:** `TestAnEndedFiltersUnfinishedDeliveryIsPublishedBeforeALaterRecord`, which failed before the fix. The seed passes with it.
