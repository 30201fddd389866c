# What broke on separate machines

Twenty-two virtual machines of 8 cores: 5 replicas, 8 for edges (3 processes each), 8 for gateways and one observer.
Their network is tunnelled, with a 2 ms round trip, and the tunnel uses their own cores. Their processors differed by up
to a factor of two. Every run had 300,000 real TLS connections. Each figure is one run.

| run | what happened | cause | what was done |
|---|---|---|---|
| `steady`, `c558a11` | p99 rose from 0.2 s to 20 s after a minute | The primary's network was full at 290 MiB/s | [Entries are relayed and striped](spreading-entries.md) |
| the same run | Then the disk filled, and writes were refused | A consumer got 22 MB/s of the 45 MB/s written: each read waited for the last, over two hops | [Records are pushed](consumer-catch-up.md) |
| `steady` for 90 s, `d5264c9` | p99 141-336 ms by window; the consumer 46 s behind | The same two, short of collapse | |
| `storm`, `f0a34c5` | All 31,496,794 writes acknowledged and audited, but p99 reached 9 s in three spells, two of them outside the storm | See below | Not settled |

The audits of the first and third rows failed, as "could not be checked in full": the observer was one of the consumers that could not keep
up. In the first it reported the five million writes that it had not reached as lost. So those two runs prove nothing either way about loss.

## The storm's bad spells

In the quiet parts of the run the live group's p99 was 131-139 ms. In each bad spell one or two edge machines, always the same
slow two, were retransmitting 6,000 to 14,000 TCP segments a second, against under 100 on most others. Their edge processes held
under 1 MB of pending requests, and the replicas showed nothing. So packets were being lost on the way into or out of those machines,
most likely in the tunnel: a write costs about six packets there, and they also carried 60 MB/s of the observer's reads.

That is a diagnosis, not a proof. The test was to be more edge machines, with the observer on edges of its own. We gave the
machines up to get the larger set, and no more could be had. Adding to the running set would have been the right move.

A gateway does leave an edge that falls silent, but not one that merely loses a tenth of its packets. Moving on sustained delay
is the product's side of this, and is not built.

## What one machine had hidden

Both real bottlenecks were invisible on loopback, where a stream moves gigabytes a second and a round trip is free. We had
planned to go to separate machines last, and going early is the only reason that they were found in time.
