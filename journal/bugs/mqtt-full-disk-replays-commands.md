# On a full disk an MQTT gateway with a backlog got acknowledged commands again, and later ones not at all

**Found by** an independent tester (a model).

**How it showed.** A Paho gateway with 80 kB of unconfirmed readings was sent the same commands every 16 s. Of 25 it got only 20, its Receive Maximum.

**Cause.** An edge stopped reading a connection while 32 KiB of its messages waited, so the PUBACKs behind them went unread. The [disconnection after 15 s](mqtt-client-waited-for-disk-without-end.md) made a cycle of that, since a client sends its backlog first on each new connection. The cycle was never released.

**Fix.** A connection that has subscriptions is not ended because its messages are put off. Another edge would find the same full disk. While it owes a PUBACK, the edge reads on past up to 8 MiB of messages, which is a whole Receive Maximum of the largest. All such connections together take at most half of the edge's memory for messages. Beyond those limits commands wait for the disk, since the messages can be neither stored nor, in MQTT 3.1.1, refused. Its pings are [answered unread](mqtt-full-disk-keeps-closed-connections.md).

**Test.** `TestASubscriberWhoseMessagesArePutOffStaysConnected` and `TestAcknowledgementsAreReadBehindMessagesThatArePutOff` (`internal/edge/mqttconn`).

**Cost.** A subscriber is not told that its messages wait for a full disk.
