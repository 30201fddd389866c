# A short stall of the replicas closed quick MQTT publishers of large messages

**Found by** an independent tester (a model), before the [change that caused it](mqtt-memory-shuts-out-others.md) was released.

**How it showed.** 800 gateways sent three messages of 250 kB each while the replicas were paused for 3 s. 121 were closed with 0x89.

**Cause.** The read that completed one message also brought the start of the next, which took its whole size from the room for uploads. The edge then stopped reading the connection, so the room filled with uploads that could not move, and newer ones pushed them out.

**Fix.** A connection that is not being read keeps the start of a packet, up to 32 KiB, and takes room for an upload only when reading goes on. That start counts with its waiting messages.

**Test.** `TestACrowdThatWaitsForTheClusterLosesNoUpload` (`internal/edge/mqttconn`).

**Cost.** One more copy of that start. The limits of 128 MiB for packets that are arriving and 256 MiB for waiting messages still close connections in a larger crowd.
