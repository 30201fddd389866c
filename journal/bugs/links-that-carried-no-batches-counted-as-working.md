# Links that carried no batches counted as working

**Found by** three independent testers (models).

**How it showed.** When the paths to the primary dropped large packets, it was never replaced and `status` said that all was well. When one edge's path did, that edge kept its gateways for 30 to 60 s. A link that was cut before its first ping kept an unreachable primary in place.

**Cause.** Any open link counted. A handshake and a replica's state are small, so a new link looked sound at both ends.

**Fix.** `uplink/blockage.go`. The edge, which alone sees a batch's whole way, counts the links that end with one batch unanswered. After two it is not ready, sends gateways away, and tells the replica. A replica counts only links that ping and are not called unfit.
Counting only links with recent pings was not chosen: a large write on slow links would then depose every primary in turn.
Separately, `status` reports any edge whose oldest batch has waited over 3 s, whatever the cause.

**Tests.** `internal/lab/sim/blockage_test.go` and `cmd/harrowgate/status_writes_test.go`.

**Cost.** Such a failover takes about 4.5 s. An idle edge has no evidence and counts as reaching the primary, so it takes about 5 s more for each edge that gateways must first move to.
The replica is passed over for five minutes, since no batch tests the path to a backup. The new frame goes only to replicas that know format 4.
A path that is slow and loses nothing is left to the trials of a slow primary.
