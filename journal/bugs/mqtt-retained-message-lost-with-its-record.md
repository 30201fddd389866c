# A new subscriber got no retained message

- **Found by:** the simulator.
- **How it showed:** A clean session's edge was paused just after its SUBSCRIBE, and the topic's newest record was released meanwhile.
- **Cause:** The answer about retained messages leaves out those that the subscription will meet in the log.
- **Fix:** It [keeps a copy of those](retained-message-lost-in-a-gap.md). At first it asked again if its first read reported a loss.
- **Test:** `TestARetainedMessageComesThoughItsRecordGoesBeforeItIsRead` in `internal/edge/mqttconn`.
