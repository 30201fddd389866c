# First contacts: looping devices, and a power cut to every node

## The problem

A first contact is a TLS handshake, and costs an edge about as much as 40 datagram writes. Two things make many of them at once: faulty devices that
register in a loop, and a power cut to every node, which used to end every ticket.

The runs below were on separate virtual machines, with five 8-core replicas, 4-core edge machines and 300,000 gateways. Those machines' network is tunnelled through their own cores,
and their speed varies by half from one to the next. Each figure is one run, with a complete audit.

## What a first contact costs

In a profile of an edge that only shakes hands, the two signature checks, the signature and the key exchange are a fifth of its time. The rest is flat: parsing, key derivation, allocation, system calls and waking threads.
On the edge machines, 1,000 first contacts a second took 45-75% of four cores, tunnel included. So the packets were the only large part that we could cut.

A trace of one first contact on loopback had 19 TCP packets, and now has 15. Acknowledgements wait for data at both ends, and the TLS session ticket goes with the greeting. On a path with packets of 1,280 bytes
those two may just fail to fit, which makes 16. The edge's processor time for a handshake did not measurably change.

| not built | why |
|---|---|
| A handshake in datagrams | It would be two packets, but a cryptographic protocol of our own. |
| P-256 in place of X25519 | It would save about 4% of a first contact at the edge, and is slower on gateways without assembly code for it. |
| No TLS session ticket | It saves 3%, and makes every later handshake a full one. |

## Devices that loop

An edge knows whose a handshake is only once it has paid for it. Its address says little, since a carrier puts thousands of devices behind one.

| option | against |
|---|---|
| Throttle by credential, after the handshake | It was there already, and saves nothing. A device that tries twice a second is also within any limit that a healthy one needs. |
| Share by address | It is kept for clients that send no label, but cannot tell a newcomer from a faulty device at the same carrier. |
| Serve first whoever was served longest ago | It needs a heap, and loses the newest-first order that ends a storm of newcomers. |
| **A label in the hello, and a line for each rank of recent dials** | The label is not authenticated. A device that lies about it is as well off as every device was before. |

The scenario is `looping`. The newcomers' longest wait is for their first acknowledgement.

| build | edge machines | newcomers' longest wait | meters' p99, worst 10 s | busiest edge machine |
|---|---|---|---|---|
| before, near `1c67f06` | 10 | 2.65 s | 299 ms | 82% |
| all changes, `795941e` | 10 | 2.79 s | 770 ms | 86% |
| before, `793269d` | 6 | 38.2 s | 7.2 s | 90% |
| only the lines | 6 | 16.4 s | 45.6 s | 93% |
| and turning away, `790da65` | 6 | 16.2 s | 22.8 s | 94% |

The runs before `790da65` had a quicker ramp, with the fleet writing at its full rate meanwhile, and the one with only the lines was overloaded before the loop began.
Edges also began to [send copies](edges-send-copies.md) between "before" and the rest, so no two rows differ only in these changes.

**The aim of 3 s is met on ten edge machines, as it was before, and missed on six.** On six, newcomers wait less than half as long as they did, but the fleet's own p99 is worse. On ten, the runs show no gain.
The case for the lines is that a newcomer's place no longer depends on how often others dial, which `TestANewcomerPassesDevicesThatDialAgainAndAgain` shows.

**Making a looping device wait was worse than serving it.** With only the lines, an edge accepted 4,800 connections a second for 1,000 registrations. A client that waited 1.5 s dialled a second edge and then a third,
and dialled again whenever it was shed. So a device that has dialled before is now turned away after a second, and its client then leaves all edges alone for 5 to 10 s.

**Six of these machines are too few for this scenario.** The fleet alone takes 43-67% of each, and even refusing the dials takes much of the rest. Datagrams are then dropped, healthy gateways dial too, and those dials are in the newcomers' line.

## Tickets through a power cut

Ticket keys were kept only in memory, so that a stolen disk could neither make tickets nor open recorded datagrams.

| where a stored copy could be | against |
|---|---|
| Made from the edges' `ticket_key`, with no copy | One old folder would open every datagram ever recorded. |
| In the clear at replicas, or in the log | A replica's backup could then write as any gateway. |
| At each edge | An edge's folder may be read-only, and its thief could read recorded datagrams after its revocation. |
| **At replicas, locked with a key made from `ticket_key`** | A thief with both an edge's folder and a replica's can open the last days' recorded datagrams. That replica's log has those records too, unless they were released. |

The copy names its epoch, and an edge takes it only in the epoch that the replicas agree on. So revoking an edge ends stored keys as it ends the others. A request that is replayed after the
power cut meets new marks, as after any edge's restart.

**Keeping the tickets was not enough.** In `blackout` every replica and edge is killed for 10 s. No ticket died, yet on six edge machines the longest wait was 43 s, of which 12 were the outage. Every gateway had begun
to dial when its datagrams went unanswered, and met the returning edges with a handshake. Those took a fifth of an edge's time, the collector took another, and the kernel dropped half the datagrams.
Once the dials had died down, the same edges carried 300,000 writes/s. A dial is meant to find out whether datagrams are blocked, and dials that fail too have answered that. So a gateway now dials rarely while both fail.
The price is that one whose link begins to block datagrams during an outage returns up to 85 s late.

| build, on six edge machines | longest wait | of which after the cluster's return |
|---|---|---|
| tickets kept, `790da65` | 42.8 s | 30 s |
| and rare dials, `795941e` | 31.5 s | 19 s |

**The aim of 15 s is missed.** Five to fifteen seconds after the return, the edges were at twice the fleet's rate, working off the outage's writes. The drill itself was up to 7.9 s late in the second run, and the waits include that.
A load machine may have been lost during the first, although its audit passed.
