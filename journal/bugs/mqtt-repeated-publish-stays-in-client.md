# A repeated PUBLISH could be handed on again much later

- **Found by:** reading libmosquitto's source, by a model.
- **How it showed:** It was not seen on real processes. The library queues both copies, and a PUBREL takes the first. The second is handed on at the next PUBREL with that id.
- **Cause:** The edge used the id again.
- **Fix:** The session keeps the ids of repeated PUBLISHes, and does not use them again.
- **Test:** `TestTheIDOfARepeatedPublishIsNotUsedAgain` in `internal/edge/mqttconn`.
