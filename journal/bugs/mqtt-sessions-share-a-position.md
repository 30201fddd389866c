# Two MQTT sessions of a gateway took each other's commands

**Found by** an independent tester (a model).

**How it showed.** Two programs had persistent sessions with one filter. The one that was offline never got what the other had acknowledged.

**Cause.** A gateway's position was named by the filter alone.

**Fix.** A persistent session also has a position of its own, made at the shared one, and resumes from the lower of the two. The shared one stays, since a gateway with a clean session or a new identifier must still get what waited, and nothing twice. Clean sessions have [marks](mqtt-clean-sessions-share-a-position.md) instead.

The session may be in another group than its positions. So it lists those of ended subscriptions until an edge reports them deleted. The simulator found that a session whose position could not be made on a full disk never read, and so never freed the disk. The primary now says that the position is absent, and the session reads from the shared one.

**Test.** `TestMQTTSessionsOfOneGatewayEachGetEveryCommand` in `test`, and `TestASessionReadsThoughAFullDiskCannotMakeItsPosition` in `internal/edge/mqttconn`.

**Cost.** Format 4. Twice the positions and advances for a persistent gateway, and two more commits in its first SUBSCRIBE. A session that is never resumed holds its gateway's commands until it gives way to another or expires.
