# An MQTT connection that had lost its session could delete its successor's position

- **Found by:** reading, by a model, after [the opposite race](ousted-mqtt-connection-remakes-positions.md). A unit test showed the request. It has not been seen on real processes.
- **How it could show:** A connection has two leftover positions to delete, and its edge is cut off after the first request. The client connects elsewhere, subscribes to the second filter again, and leaves. When the first edge returns, the old connection deletes the new position. The session then misses commands that another session of the gateway acknowledges.
- **Cause:** The cluster spares a position that is newer than what the edge had heard. But the edge has heard of this one by then, and only a repeated deletion waited for a check of the session.
- **Fix:** A deletion carries a commit number after which its connection is known to have had the session, and the cluster spares a newer position. The connection then checks its session, and only then asks again with that position's number. Format 6 already has that rule.
- **Cost:** One more check and one more deletion, for a position that the connection has made itself or that is in another group than its session.
- **Test:** `TestAConnectionThatWasCutOffDoesNotDeleteAPositionThatWasMadeAnew` in `internal/edge/mqttconn`.
