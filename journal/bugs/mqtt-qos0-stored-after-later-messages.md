# Messages at QoS 0 are stored after those of the client's next connection

**Found by** an independent tester (a model), with a checker under load and faults.

**How it showed.** A client connected again while 16 of its messages at QoS 0 were still on their way. They were stored once each and in their own order, but between the first and the second message of the new connection.

**Cause.** The [fix that keeps such messages](mqtt-qos0-dropped-at-reconnection.md) stores them in a spare session. A CONNECT waits only for those that its own edge has read, and for at most 5 s.

**Fix.** Open. The new connection cannot know what lies in a stalled edge or link. So those messages are either stored late or dropped, unless every CONNECT waits for an edge that may never answer. Dropping them was the earlier bug, and lost messages with no fault at all. Messages at QoS 1 and 2 keep their order.

**Test.** `TestMQTTMessagesAtQoS0KeepTheirOrderWhenAClientLeavesAStalledEdge` in `test` is expected to fail.
