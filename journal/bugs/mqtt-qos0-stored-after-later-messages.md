# Messages at QoS 0 are stored after those of the client's next connection

**Found by** an independent tester (a model), with a checker under load and faults.

**How it showed.** A client connected again while 16 of its messages at QoS 0 were still on their way. They were stored once each and in their own order, but between the first and the second message of the new connection. Another tester showed that plain use is enough, with no fault: after a burst and a CONNECT at another edge, a third of the burst came late.

**Cause.** The [fix that keeps such messages](mqtt-qos0-dropped-at-reconnection.md) stores them in a spare session. A CONNECT waits only for those that its own edge has read, and for at most 5 s.

**Fix.** Open. No code was tried. For plain use, the cluster could put off a CONNECT until the earlier connection's edge has said that it is done, which needs a hand-over between edges and a time limit. Behind a stalled edge or link, messages would still be either late or dropped. Dropping them was the earlier bug, and the worse one. Messages at QoS 1 and 2 keep their order.

**Test.** `TestMQTTMessagesAtQoS0KeepTheirOrderWhenAClientLeavesAStalledEdge` in `test` is expected to fail.
