# A new subscriber got no retained message

- **Found by:** the simulator.
- **How it showed:** A clean session's edge was paused just after its SUBSCRIBE, and the topic's newest record was released meanwhile.
- **Cause:** The answer about retained messages leaves out those that the subscription will meet in the log.
- **Fix:** If its first read reports a loss, it asks again for those.
- **Test:** `TestARetainedMessageComesThoughItsRecordGoesBeforeItIsRead` in `internal/edge/mqttconn`.
