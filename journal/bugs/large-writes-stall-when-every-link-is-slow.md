# Large writes stall when every replica's link is slow

Not mended: such links are not supported.

**Found by** an independent tester (a model).

**How it showed.** Every replica's link was limited to 1 Mbit/s each way, and a gateway wrote five records of 200 kB. They were not all stored after 90 s. The view changed about once a second, and small writes of another gateway waited for over 60 s. Nothing is known to be lost or doubled.
At 4 Mbit/s, ten such records took 30 s and about ten views, and small writes waited up to 8 s.

**Cause.** There are at least two.

1. An idle replica sends and receives 1 Mbit/s, most of it beats. At that speed an entry therefore crowds out beats, a silence of 150 ms follows, and the backups elect another primary. Of 90 views in one run, only 3 began with a primary that gave way.
2. When writes queue, the primary [tries another](../leadership-by-trial.md), sooner than one such entry can cross the link. The edges then send their batches again. At 4 Mbit/s, primaries gave way 8 times in 12 views.

**What was tried.** Each was one run at 1 Mbit/s, and none stored the five records in 70 s.

| change | views |
|---|---|
| none | 64 |
| a beat every 60 ms | 226 |
| a peer counts as down after 1.5 s | 9 |
| a beat every 200 ms, and 1.5 s | 30 |

In a second run of the last, primaries gave way 14 times in 17 views. Why writes stall even with 9 views was not traced.
A fix needs beats, timeouts and trials that all follow the speed of the links, without slowing failover on fast ones.

**A second attempt** made the timeouts follow the links. A beat that comes late, though it is the next in order and was sent on time, has waited in the network. Once that was so of a majority's beats, a replica added three times the wait to its timeouts. It then also beat less often, down to ten times a second.

In the simulator, with one queue for all that a replica sends, 15 entries of 60 KiB took:

| link | as it is | longer timeouts | and fewer beats |
|---|---|---|---|
| 10 Mbit/s | 1.8 s | 1.8 s | 1.8 s |
| 4 Mbit/s | 16 s, 48 views | 7.6 s, 6 views | 6.7 s, 6 views |
| 2 Mbit/s | none in 90 s, 195 views | 21 s, 10 views | 16 s, 8 views |
| 1 Mbit/s | none in 90 s | two in 90 s | 62 s, 8 views |

On real processes, with `tc` on each replica's link and five records of 200 kB, it failed. Each is one run, on a machine with a load of over ten times its cores.

| | 4 Mbit/s | 1 Mbit/s |
|---|---|---|
| as it is | 16 s, about 5 views | not done in 80 s, about 56 views |
| both changes | 13 s, about 6 views | not done, about 8 views |
| and no primary gives way | 13 s, no new view | not done, no new view; small writes waited 45 s |

So elections are not the only cause. Probes alone take a third of 1 Mbit/s, and the rest was not traced. It was not kept: it mends nothing on real links, and a replica in a lossy site would lengthen its timeouts too, which is [what keeps a starved primary there](open-seeds.md).

**The rule.** Links between replicas must carry 100 Mbit/s, which is a quarter of what 150,000 writes a second need. With all traffic between replicas squeezed through one link of that speed, 20 records of 250 kB were stored in 3 s, in one view.
At 1 Mbit/s `status` said nothing, since no primary lasted long enough to measure a shortage. It now warns when a replica has entered eight views in 15 s, and names the least speed.

**Tests.** `TestBeatsLeaveRoomForEntriesOnTheSlowestSupportedLink` and `TestAPrimaryThatKeepsChangingIsReported` in `internal/replica/vsr`. The simulator's narrow links do not delay beats.
`TestALargeEntryChangesNoViewThoughBeatsQueueBehindIt` makes them do so, and is expected to fail.

## One-way cuts in a ring

`TestWritesGoOnThoughOneWayCutsMakeARing` is expected to fail too. If packets are cut one way between each pair of sites, no TCP connection joins any two, and no site has a quorum. Replicas would need a transport that works without answers, and to pass each other's messages on.
With such relaying in the simulator's network, the group commits, so the rules of replication need no change. The transport is what is missing, and [it was not built](../paths-between-replicas.md#what-cannot-be-ridden-out): no change to the timeouts or elections can stand in for it, since no byte passes between any two sites over TCP.
