# An MQTT session expired while no edge was up

- **Found by:** an independent tester (a model), by reading the code.
- **How it showed:** In a test of the replicas, a session with an interval of 3 s ended during an outage of all edges, when its client could not return. Its subscriptions and packet ids went with it.
- **Cause:** The primary [moves log time for sessions that may expire](mqtt-session-outlasts-expiry-on-idle-cluster.md), and [held it in such an outage](edge-outage-expired-leases.md) only for leases.
- **Fix:** It holds log time for these sessions too. It does so on a full disk as well, since their expiry does not freeze there as a lease does.
- **Test:** `TestNoMQTTSessionExpiresWhileNoEdgeIsLinked` in `internal/replica`.
- **Cost:** Records do not age during such an outage.
