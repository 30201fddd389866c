# A distant replica stayed degraded

**Found by** an independent tester (a model).

**How it showed.** A replica 250 ms away was "400ms behind and not catching up" a minute after a restart, so `status --wait` never succeeded.

**Cause.** Three limits ignored distance. A backup that fetches got new entries again only when under 125 ms behind, which fetching over such a link cannot reach. The primary counted the round trip as lag. And every fetched piece seemed slow, so pieces shrank to their least.

**Fix.** Each allows for the round trip that [beats now measure](elections-undid-each-other-on-slow-disks.md), up to a second.

**Test.** `TestDistantReplicaGetsBackInStep`.

**Cost.** A distant replica counts towards the margin, although writes would take its round trip if they needed it.
