# A restarted client's message at QoS 2 was taken for a repeat

**Found by** an independent tester (a model), by reading the code.

**How it showed.** A client died between its PUBREC and its PUBREL. `mosquitto_pub -c -q 2` then sent an equal message under that client identifier. It succeeded, and nothing was stored.

**Cause.** The session still held packet id 1, and a client that has lost its state counts from 1 again. The standard makes any PUBLISH under a held id a repeat. The edge made an exception only for another topic or payload, or if 16 ids had been left.

**Fix.** The standard also has a client set DUP on every repeat. That alone cannot be trusted: Paho for Python [can leave it out](mqtt-publish-after-pubrel.md), and so did MQTT.js and Paho for Go 1.2, by their bug trackers. So a PUBLISH without DUP, under an id that an earlier connection left, is new if one of these holds:

- The id is no higher than the count of the connection's PUBLISH, SUBSCRIBE and UNSUBSCRIBE packets, so its client may have counted to it from 1.
- The connection has stored a message at QoS 2. Clients send their repeats before new messages.

**What is open.** In two cases the restarted client sends the same bytes as one that has kept its state and missed a PUBREC. Storing them would double a message at each such reconnection, so they are taken for repeats.

- The first copy was lost on its way, and the next has DUP.
- The client does not count from 1, or began on an earlier connection, and it meets the held id before this connection has stored a message at QoS 2.

A client that has lost its state avoids both by connecting once with a clean start.

**Test.** `TestAStockClientThatStartsAgainHasAnEqualMessageStored` in `test`, and `TestAClientThatHasRestartedMayUseAHeldIDForAnEqualMessage` in `internal/edge/mqttconn`. `TestARestartedClientsEqualMessageIsStoredThoughItsFirstCopyWasLost` there is expected to fail.
`TestMQTTQoS2IsExactlyOnceThroughEveryDeath` and `TestOnlyAHeldIDWithItsOwnMessageIsARepeat` repeated id 1 without DUP, which is just what the restarted client sends. They now set it.

**Cost.** It departs from the standard. A client that repeats without DUP can have a message stored twice, if that is one of the first since its ids began at 1, or follows one that was stored on that connection. No client that sets DUP is affected.
An independent tester (a model) measured that with Paho for Python 1.6.1, whose PUBRELs were lost and whose first try to reconnect failed. Its first 10 messages were all doubled, against none before.
So were ids 101 to 110, against one before, since the first is [doubled anyway](mqtt-publish-after-pubrel.md) and then counts as new. Paho for Go and for C, libmosquitto and a Mosquitto bridge had no doubles in that trial.
A restarted client that meets those ids with equal messages sends the same bytes, so the rule stays: it doubles for one client where it would lose for another. The two changed tests are weaker by just that case.
