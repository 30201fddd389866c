# What broke on separate machines

The first runs had twenty-two virtual machines of 8 cores: 5 replicas, 8 for edges (3 processes each), 8 for gateways and one observer.
Their network is tunnelled, with a 2 ms round trip, and the tunnel uses their own cores. Their processors differed by up
to a factor of two. Every run had 300,000 real TLS connections. Each figure is one run.

| run | what happened | cause | what was done |
|---|---|---|---|
| `steady`, `c558a11` | p99 rose from 0.2 s to 20 s after a minute | The primary's network was full at 290 MiB/s | [Entries are relayed and striped](spreading-entries.md) |
| the same run | Then the disk filled, and writes were refused | A consumer got 22 MB/s of the 45 MB/s written: each read waited for the last, over two hops | [Records are pushed](consumer-catch-up.md) |
| `steady` for 90 s, `d5264c9` | p99 141-336 ms by window; the consumer 46 s behind | The same two, short of collapse | |
| `storm`, `f0a34c5` | All 31,496,794 writes acknowledged and audited, but p99 reached 9 s in three spells, two of them outside the storm | See below | [Fewer packets, more machines](#too-many-packets) |

The audits of the first and third rows failed, as "could not be checked in full": the observer was one of the consumers that could not keep
up. In the first it reported the five million writes that it had not reached as lost. So those two runs prove nothing either way about loss.

## The storm's bad spells

In the quiet parts of the run the live group's p99 was 131-139 ms. In each bad spell one or two edge machines, always the same
slow two, were retransmitting 6,000 to 14,000 TCP segments a second, against under 100 on most others. Their edge processes held
under 1 MB of pending requests, and the replicas showed nothing. So packets were being lost on the way into or out of those machines,
most likely in the tunnel: a write costs about six packets there, and they also carried 60 MB/s of the observer's reads.

The later runs had 37 machines ([figures](released-figures.md#separate-machines)).

## Too many packets

`steady` with eight edge machines (`f3bf66f`) collapsed to a p99 of 57 s. A slow machine's tunnel passed about 55,000 packets a second, an eighth of the fleet
needs twice that, and the slowest machine dropped the rest. The observer, reading five replicas and a consumer at 45 MB/s each, fell
behind and filled the disks, so that audit was incomplete.

| option | outcome |
|---|---|
| Acknowledge a quiet close at once (`1973ad1`) | Kept. Left to its timer, Linux also acknowledges the next request separately. Six packets a write became five; bare acknowledgements on loopback fell from 115,000 to 86,000 in 8 s. |
| Let the edge close a visit, or have no close | Not built. A reply lost with its connection could then be had only from the receipt, and a normal end would look like an eviction. |
| Read each replica on its own machine (`afdc145`) | Kept: [witnesses](drill-audit.md). |
| 17 edge machines | Needed as well. With them the spells were gone, which confirmed the diagnosis. |

## Backups that fetched for ever

The next `storm` (`afdc145`, nine edge machines, one replica's host starved) passed its audit with a p99 of 37 s. The primary was sending 300-370 MiB/s, twice
what relaying needs. A backup that had once missed a beat fetched for as long as it trailed, from the primary, entries that were already on their way. On a
full network that kept it trailing. Now it stops as soon as entries arrive by themselves (`9838473`). With that and 17 edge machines, the live p99 was 139-231 ms.

## Small batches

With 34 edges each sending whatever it has, the primary's tunnel was full of small packets. An edge can rest between small batches for a share of the time that
its oldest one has waited. `92181a1` changed the share every ten seconds within one run on ideal links, so that the machines' drift fell on all alike.

| share | p99 of its windows, ms |
|---|---|
| none | 59, 59, 85 |
| 1/4 | 40, 38, 41 |
| 5/12 | 47, 38, 38 |
| 2/3 | 39, 36, 35 |

Waiting made it faster: p50 fell from 21 to 17.5 ms, and the primary's packets from 24,000 to 16,000 a second. We chose a half, between 2.5 and 8 ms (`c0c18d3`). That cost
a closed loop on one machine up to a fifth of its throughput, so only a thin link rests (`c5feca7`).

## Losing edges

| fault | p99, longest wait | cause | afterwards |
|---|---|---|---|
| one edge machine | 14.4 s | Its gateways all tried the next edge in the list, which was often on the same machine, and doubled the load of the one after. | 5.5 s (`c8ffa4f`), of which 5 are the silence that tells a dead edge from a failover |
| a site with a third of the edges | 33.5 s, 55 s | One gateway in fifty met three dead edges in a row, and waited 10, 20 and 40 s on them. | 9.7 s, 32 s, with a shuffled order and eight quick dials (`8ab6191`); the machines and their sites differed |

## Failover

The scenario asks for 1,000,000 writes/s, and this network carries 300,000 to 400,000, so it tests overload. At `c8ffa4f` every write was acknowledged, but some gateways
waited 106 s: backlogs outgrew the edges' queues, and those turned away raced for room with those just served. Now a registration keeps its place without its writes (`f62efb5`).

The second run (`f11af73`) was worse, for another reason. One backup fell behind in the surge, and the old primary came back. Both fetched from the backup that relays
nothing, and every consumer reads from it too. It sent a flat 190 MB/s, probably its disk's limit, while another backup with the same records sent 50. The consumer got
82,000 records/s, the disks filled, and [edges flooded the full primary](repeats-in-overload.md). The flood is fixed. The choice of one source is not: sparing
the quorum [was right for one rebuild](rebuilding.md), and is wrong for four readers.

## 947 machines

Starting 910 more machines took 14 minutes, not the ten that we had allowed, and we could keep them for only seven more. So we ran only `storm` with the
primary killed, having rehearsed it with seven shards, and lost three witnesses' records when the machines were taken back during collection. The few replicas' records should have been collected first.

Nothing was lost or doubled, but p99 was 43 s from the start, though the shards were on time to 2 ms.

- With 923 peers each, the edge machines' tunnels took a third more processor time. The two slowest passed about 30,000 packets a second where the others passed 45,000, and
  ten of the 18 retransmitted thousands of segments a second at some time. The edge processes used a third of a core at most.
- A gateway behind such a machine still hears from its edge, seconds late, so it stays. **And it holds its slot for seconds, not for 80 ms.** From 48 to 72 s the table
  was full and the whole fleet got 30,000 writes/s, until leases ran out and 44,017 sessions were evicted. Then it made 280,000. We infer this from the timeline: nothing recorded who held the slots.
- One backup fell behind at about 80 s and stayed behind until the load ended. It took in twice the log's rate, presumably live entries that it had to drop as well as one stream of fetches, which
  is no faster than the log on this network.

We had thought that a lossy edge costs only its own gateways. With fewer slots than gateways, it costs everyone. Not built, in the order that we would try them:

1. A gateway leaves an edge whose round trip stays far above its best, as it leaves a silent one.
2. The primary gives an edge credits in proportion to how fast its sessions end, so that a slow edge cannot take the table.
3. A lagging backup asks not to be sent live entries, and fetches from two peers.

Until then the remedy is room: enough edge machines, or as many slots as gateways.

## What one machine had hidden

All of these were invisible on loopback, where a stream moves gigabytes a second and a round trip is free. We had
planned to go to separate machines last, and going early is the only reason that they were found in time.
