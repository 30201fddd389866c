# A consumer of several groups was told that it had no session, and lost a message

- **Found by:** a model that tested with stock clients.
- **How it showed:** After a split and the death of an edge, MQTT.js at QoS 2 lacked one of 7,708 records.
- **Cause:** The connection counted each group's reader, and each share, as a subscription. The count then differed from the session's, which means that some were dropped, so every CONNACK said that no session was present. MQTT.js then forgets the messages that await their PUBREL. Paho does not, so earlier tests passed.
- **Fix:** It counts the client's subscriptions. Reading that code also showed that an edge which had yet to hear of a split sent the PUBREL of a new group's record too early, which could double it. That now waits.
- **Test:** `TestASessionIsPresentThoughItsSubscriptionHasBranchesOrShares` and `TestAPubRelWaitsUntilTheEdgeKnowsItsRecordsGroup` in `internal/edge/mqttconn`.
