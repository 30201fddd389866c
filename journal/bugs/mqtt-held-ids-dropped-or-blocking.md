# Packet ids of earlier connections were dropped too soon, or blocked a gateway for ever

**Found by** an independent tester (a model).

**How it showed.** Paho for Go resent slowly and in any order, its ping made the edge release 16 ids, and those messages were stored twice. A rebooted gateway that had too much traffic to ping never had a message stored again.

**Cause.** The 16 ids of an earlier connection filled the session, and only a ping could drop them. A ping proves nothing about what a client has yet to resend.

**First fix.** Ids that a connection has not named do not count against its 16, and a session held 240. Beyond that the oldest were dropped, at a ping or at any packet after 30 s.

**That doubled a message too.** In simulator seed 280587995 an edge's clock jumped, so a connection 154 ms old seemed over 30 s old, and 16 ids were dropped that its client had yet to repeat.

**Fix.** No id is dropped. A session holds 1,024, and then refuses new messages at QoS 2. `status` names a client that has left 512.

**Test.** `TestIDsOfEarlierConnectionsStayAndHoldNothingUp` and `TestAFullSessionRefusesAMessageAndForgetsNoID` in `internal/edge/mqttconn`, and `TestStatusNamesAnMQTTClientThatKeepsForgettingItsPacketIDs` in `test`.

**Cost.** Up to 16 KiB for a session whose client keeps forgetting its messages. Such a client is shut out of QoS 2 in the end, until it starts clean.
