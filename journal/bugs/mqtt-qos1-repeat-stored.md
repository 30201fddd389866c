# A message at QoS 1 was stored once for each repeat in a failover

**Found by** an independent tester (a model).

**How it showed.** A client that repeats on a timer had up to eight records of one message.

**Cause.** The edge looked for repeats only at QoS 2.

**Fix.** A PUBLISH with DUP is dropped if one with the same id and content is waiting or under way. After the PUBACK the standard makes it a new message.

**Test.** `TestARepeatAtQoS1IsNotStoredBesideItsFirstCopy` in `internal/edge/mqttconn`.

**Cost.** None.
