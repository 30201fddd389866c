# On a full disk an MQTT gateway with a backlog got acknowledged commands again, and later ones not at all

**Found by** an independent tester (a model).

**How it showed.** A Paho gateway with 80 kB of unconfirmed readings was sent the same commands every 16 s. Of 25 it got only 20, its Receive Maximum.

**Cause.** An edge stops reading a connection while 32 KiB of its messages wait, so the PUBACKs behind them go unread. The [disconnection after 15 s](mqtt-client-waited-for-disk-without-end.md) made a cycle of that, since a client sends its backlog first on each new connection. The cycle was never released.

**Fix.** A connection that has subscriptions is not ended because its messages are put off. Another edge would find the same full disk.

**Still open.** The PUBACKs stay unread until the disk has room, as in earlier versions. Commands beyond the Receive Maximum wait until then. Pings go unanswered too, so a client that reconnects for that reason gets the same commands again. Reading on needs memory for the whole backlog of every gateway, or a refusal of messages that MQTT 3.1.1 cannot express. Neither has been tried.

**Test.** `TestASubscriberWhoseMessagesArePutOffStaysConnected` (`internal/edge/mqttconn`). `TestAcknowledgementsAreReadBehindMessagesThatArePutOff` shows the open part, and is marked as a known bug.

**Cost.** A subscriber is not told that its messages wait for a full disk.
