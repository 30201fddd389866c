# On a full disk, MQTT sessions expired too late or too soon

- **Found by:** an independent tester (a model), with Mosquitto's clients and Paho for Python.
- **How it showed:** A subscriber left, and its unread records filled the disk. Its session never expired, so writes stayed refused. Under an age limit, a gateway that had nothing unread was refused for its whole interval, lost its session, and had a QoS 2 message stored twice.
- **Cause:** Expiry needs entries, and a full disk made empty ones only for an age limit. And time on a full disk counted for every session with subscriptions, though its client may be refused then.
- **Fix:** That time counts only for a consumer's session with unread records. While there is one, the primary logs an empty entry each second, until 30% of the reserve is used.
- **First attempt:** It counted the time for gateways with unread records too, and made entries whenever any MQTT position was the oldest. Another tester doubled a message again, used up the room for priority writes behind a session that never ends, and stopped the expiry with one older record.
- **Second attempt:** A third tester lost a consumer's session and its unread record under an age limit, while a spent file system refused it. Log time now stands still in that state, and beyond 80% of the reserve, if there is such a session: `TestAnMQTTSessionDoesNotExpireWhileASpentFileSystemRefusesItsConsumer`.
- **Third fix:** Those entries stopped at 30% of the reserve, and the session then never expired. Now the primary counts the time, and logs [one entry when it is due](../owning-the-reserve.md): `TestAnMQTTSessionThatHasFilledTheDiskExpiresThoughTheReserveIsInUse`.
- **Fourth fix:** While log time stood still for such a session, an age limit waited too. In format 6 the entry that an age limit needs has a command which keeps its time from counting against those sessions: `TestAnAgeLimitWorksWhileAnExpiringMQTTSessionsConsumerIsRefused`.
- **Test:** `TestAnMQTTSessionThatHasFilledTheDiskExpires` and the two after it in `internal/replica/lease_test.go`. `TestOnAFullDiskASubscribersSessionExpiresOnlyIfItHoldsARecord` and `TestAGatewaysSessionDoesNotExpireOnAFullDisk` in `internal/replica/broker`.
- **Cost:** A failover loses up to an hour of the count.
