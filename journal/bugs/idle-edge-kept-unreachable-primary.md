# An idle edge kept in place a primary that no batch reached

**Found by** an independent tester (a model).

**How it showed.** The primary lost large packets from every edge. With one spare edge, no write passed for 60 s.

**Cause.** Only an edge with a stuck batch calls its path unfit, and any one link that was not called so counted as reaching the primary.

**Fix.** `replica/reach.go`: a replica is in doubt once an edge has complained for 8 s and no other has brought a batch of over 1,500 bytes since. It gives way to one that is not. A spare bit of the beat says so; earlier versions ignore it.

**Test.** `TestOnlyALargeBatchOutweighsAnEdgesComplaint`.

**Cost.** Writes wait for 12 s in this fault. If the fault is one edge's own, and no large batch passes through the others, each replica leads in turn, and may again every five minutes. A path that passes 1,500 bytes and loses larger packets can still be taken for sound.
