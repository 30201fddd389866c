# No Local did not cover a session's earlier connections

**Found by** an independent tester (a model).

**How it showed.** A subscriber that asked for No Local got what it published before it reconnected.

**Cause.** A record names the connection that wrote it, and the edge knew only the present one.

**Fix.** The session lists the last 32 connections that published while it had such a subscription. A position has long passed the records of older ones, unless the client acknowledges nothing. The credential could not stand in for the list, since its other clients' messages must arrive.

**Test.** `TestNoLocalCoversASessionsEarlierConnections`, now in `test`, since it needs both the cluster and the edge.

**Cost.** Format 4. Up to 256 bytes in a session that uses No Local.
