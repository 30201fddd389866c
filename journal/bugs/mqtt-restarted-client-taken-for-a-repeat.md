# A restarted client's message at QoS 2 was taken for a repeat

**Found by** an independent tester (a model), by reading the code.

**How it showed.** A client died between its PUBREC and its PUBREL. `mosquitto_pub -c -q 2` then sent an equal message under that client identifier. It succeeded, and nothing was stored.

**Cause.** The session still held packet id 1, and a client that has lost its state counts from 1 again. The standard makes any PUBLISH under a held id a repeat. The edge made an exception only for another topic or payload, or if 16 ids had been left.

**A fix that was taken out.** The standard also has a client set DUP on every repeat. That alone cannot be trusted: Paho for Python [can leave it out](mqtt-publish-after-pubrel.md), and so did MQTT.js and Paho for Go 1.2, by their bug trackers. So in 0.4.0 a PUBLISH without DUP, under an id that an earlier connection had left, was new if one of these held:

- The id is no higher than the count of the connection's PUBLISH, SUBSCRIBE and UNSUBSCRIBE packets, so its client may have counted to it from 1.
- The connection has stored a message at QoS 2. Clients send their repeats before new messages.

**What that left.** In two cases the restarted client sends the same bytes as one that has kept its state and missed a PUBREC. Storing them would double a message at each such reconnection, so they are taken for repeats.

- The first copy was lost on its way, and the next has DUP.
- The client does not count from 1, or began on an earlier connection, and it meets the held id before this connection has stored a message at QoS 2.

**What it cost.** A client that repeated without DUP had messages stored twice. An independent tester (a model) measured that with Paho for Python 1.6.1, whose PUBRELs were lost and whose first try to reconnect failed.
Its first 10 messages were all doubled, against none before. So were ids 101 to 110, against one before. The project's own test clients had been changed to set DUP, which hid it.

**The rule.** The two clients send the same bytes, so any guess fails one of them. An equal message under a held id is a repeat, as the standard says, and a client must keep its state or connect once with a clean start.
One that cannot do either gives each message a [tag](../../docs/reference/mqtt.md#tags).

**Test.** `TestAnEqualMessageUnderAHeldIDIsARepeatUnlessTheClientStartsClean` in `internal/edge/mqttconn`, and `TestAStockClientThatStartsCleanOrGivesATagHasAnEqualMessageStored` in `test`.
`TestMQTTQoS2IsExactlyOnceThroughEveryDeath` and some of the simulator's clients repeat without DUP.
