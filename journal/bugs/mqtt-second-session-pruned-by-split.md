# A split dropped every MQTT session of a consumer but its first

- **Found by:** a new process test, in which one consumer had two sessions across a split.
- **How it showed:** The second session's client was told that the cluster had forgotten its session.
- **Cause:** Pruning spares credentials that no split moves, by their keys. Only a credential's first session has that very key. The others were dropped if the name hashed to the new group.
- **Fix:** Pruning looks for every key that the session's credential can have.
- **Test:** `TestMQTTWillsRetainedMessagesSharesAndQoS2CrossASplit` in `test`.
- **Cost:** Up to 16 look-ups for each session, once after a split.
