# Commands that were on their way at an UNSUBSCRIBE were lost

- **Found by:** an independent test, by a model. No release had it.
- **How it showed:** A persistent Paho gateway at QoS 2 unsubscribed, said goodbye, and subscribed again. It never got 6 to 18 of 200 commands.
- **Cause:** Their deliveries counted as had, and the next connection sent only PUBRELs for messages that the client had never read.
- **Fix:** That connection reads their records through the ended subscription, and publishes them again under the same ids.
- **Test:** `TestADeliveryThatAnUnsubscribeAndAGoodbyeCutShortIsFinished` in `internal/edge/mqttconn`; the simulator, whose subscriber at QoS 2 now gives up any filter.
