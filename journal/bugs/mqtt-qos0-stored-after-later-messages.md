# Messages at QoS 0 were stored after those of the client's next connection

**Found by** an independent tester (a model), with a checker under load and faults.

**How it showed.** A client connected again while 16 of its messages at QoS 0 were still on their way. They were stored once each and in their own order, but between the first and the second message of the new connection. Another tester showed that plain use is enough, with no fault: after a burst and a CONNECT at another edge, a third of the burst came late.

**Cause.** The [fix that keeps such messages](mqtt-qos0-dropped-at-reconnection.md) stored them in a spare session, which nothing ordered against the client's own. A CONNECT waited only for those that its own edge had read, and for at most 5 s.

**Fix.** The session is handed over. The cluster puts a CONNECT off until the earlier connection has said its last word, and tells that connection to end. The new edge asks again, and takes the session only once the other has stored nothing for a while. It counts its own pauses, so a failover does not use up that time.

No message is stored outside its client's session any more. A connection whose session gave way to another client's asks for a new one under its own identifier, which is refused if the client has connected again. Behind a stalled edge or link a message can only be late or dropped. It is dropped and logged, which QoS 0 allows when a connection or an edge fails.

**Test.** `TestMQTTMessagesAtQoS0KeepTheirOrderWhenAClientMovesBetweenEdges` in `test`, and `handover_test.go` in `internal/edge/mqttconn`. `TestMQTTMessagesAtQoS0KeepTheirOrderWhenAClientLeavesAStalledEdge` asked for both messages in order, which would keep a client waiting for as long as an edge is stalled. It now asks that the late one is logged and never stored.

**Cost.** Format 4. One more commit at the end of a persistent connection. After a dead link or edge, a CONNECT takes 0.2 s and 5 commits more, or 2 s and 13 if its client publishes at QoS 0.
