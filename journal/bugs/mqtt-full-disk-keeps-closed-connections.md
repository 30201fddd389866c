# On a full disk an edge keeps the closed connections of MQTT subscribers

**Found by** an independent tester (a model).

**How it shows.** Subscribers with over 32 KiB of unconfirmed messages closed their connections. The edge still held 9 of them 36 s later, with a keep-alive of 2 s. It holds at most 8 for a credential. A client that reconnects with such a backlog waits 5 s for its CONNACK.

**Cause.** An edge does not read a connection while 32 KiB of its messages wait, so it sees neither the close nor the missing pings. A subscriber is [not ended because its messages are put off](mqtt-full-disk-replays-commands.md), so no timer is left.

**Still open.** No fix has been tried. A timer would bring back the repeated commands of subscribers that are still there. The edge has to notice a close without reading.

**Test.** `TestASubscriberThatLeavesWhileItsMessagesArePutOffIsLetGo` (`internal/edge/mqttconn`), marked as a known bug.
