# Node-RED dropped every command that matched two of its filters

- **Found by:** a model that reran the script of an earlier bug.
- **How it showed:** A flow on MQTT 5 got 0 of 10 commands, and acknowledged them all.
- **Cause:** The edge sent one message with both Subscription Identifiers. Node-RED compares that list with each node's identifier, and no node takes it.
- **Fix:** A subscription that has an identifier gets its own copy, as from Mosquitto. At QoS 2 the session stores which filter each packet id is for. Leaving the identifiers out would have suited Node-RED, but breaks the standard.
- **Test:** `TestEachSubscriptionWithAnIdentifierGetsItsOwnCopy` and `TestEachCopyOfARecordIsFinishedUnderItsOwnID` in `internal/edge/mqttconn`; `TestEachNodeOfANodeREDFlowFiresOnce` in `test`.
