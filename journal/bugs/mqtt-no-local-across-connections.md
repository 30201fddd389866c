# No Local does not cover a session's earlier connections

**Found by** an independent tester (a model).

**How it showed.** A subscriber that asked for No Local gets what it published before it reconnected.

**Cause.** A record names the connection that wrote it, and the edge knows only the present one.

**Fix.** Open. No code was tried.

**Test.** `TestNoLocalCoversASessionsEarlierConnections` in `internal/edge/mqttconn` is expected to fail.
