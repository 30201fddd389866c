# On a full disk an edge kept the closed connections of MQTT subscribers

**Found by** an independent tester (a model).

**How it showed.** Subscribers with over 32 KiB of unconfirmed messages closed their connections. The edge still held 9 of them 36 s later, with a keep-alive of 2 s. It holds at most 8 for a credential. A client that reconnected with such a backlog waited 5 s for its CONNACK.

**Cause.** An edge does not read a connection while 32 KiB of its messages wait, so it sees neither the close nor the missing pings. A subscriber is [not ended because its messages are put off](mqtt-full-disk-replays-commands.md), so no timer was left.

**Fix.** The edge sends such a client a PINGRESP twice in each keep-alive, and at least every 5 s. That keeps a client that is there from giving up, and the write fails if it has gone. A timer would have brought back the repeated commands. A CONNECT no longer waits for messages that are put off, unless they are at QoS 0, and a keep-alive begins at the CONNACK, so that such a wait does not use it up.

**Test.** `TestASubscriberThatLeavesWhileItsMessagesArePutOffIsLetGo` and `TestAConnectDoesNotWaitForMessagesThatArePutOffAndWillComeAgain` (`internal/edge/mqttconn`).

**Cost.** A client may get more PINGRESPs than it sent pings.
