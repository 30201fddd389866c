# On a full disk, MQTT sessions expired too late or too soon

- **Found by:** an independent tester (a model), with Mosquitto's clients and Paho for Python.
- **How it showed:** A subscriber left, and its unread records filled the disk. Its session never expired, so writes stayed refused. Under an age limit, a gateway that had nothing unread was refused for its whole interval, lost its session, and had a QoS 2 message stored twice.
- **Cause:** Expiry needs entries, and a full disk made empty ones only for an age limit. And time on a full disk counted for every session with subscriptions, though only a client with unread records is let in then.
- **Fix:** While an MQTT session holds a full log and some session may expire, the primary logs an empty entry each second. That time counts only for a session that has unread records in the full group.
- **Test:** `TestAnMQTTSessionThatHasFilledTheDiskExpires` in `internal/replica`, and `TestOnAFullDiskASubscribersSessionExpiresOnlyIfItHoldsARecord` in `internal/replica/broker`.
- **Cost:** The full disk grows by those entries meanwhile. If a priority write gives a session its first unread record after the interval, the session ends at its next review unless its client has returned.
