# Packet ids of earlier connections were dropped too soon, or blocked a gateway for ever

**Found by** an independent tester (a model).

**How it showed.** Paho for Go resent slowly and in any order, its ping made the edge release 16 ids, and those messages were stored twice. A rebooted gateway that had too much traffic to ping never had a message stored again.

**Cause.** The 16 ids of an earlier connection filled the session, and only a ping could drop them. A ping proves nothing about what a client has yet to resend.

**Fix.** Ids that a connection has not named do not count against its 16, and a session holds 240. Only beyond that are the oldest dropped, at a ping or at any packet after 30 s. A PUBLISH without DUP under one of them [may be a new message](mqtt-restarted-client-taken-for-a-repeat.md). The simulator's client now sets DUP when it resends, as the standard requires.

**Test.** `TestIDsOfEarlierConnectionsStayAndHoldNothingUp` and `TestAFullSessionDropsItsOldestIDsThoughNoPingComes` in `internal/edge/mqttconn`.

**Cost.** Format 4. Up to 4 KiB for a session whose client keeps forgetting its messages.
