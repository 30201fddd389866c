# What a datagram write costs an edge

## The problem

A million gateways needed 25 edge machines of four cores, each carrying 20,000 writes/s. The aim was 40,000, which allows 100 µs of such a machine for each write.

## The roofline

A write is one datagram in and one out, and its bytes go on to each replica. In a profile on loopback, at 20,000 writes/s from 16,000 gateways, the edge took about 73 µs for one:

| part | µs | can it shrink? |
|---|---|---|
| the two system calls that move the datagrams | 15 | Hardly. On loopback that includes delivering the reply. |
| opening, the core, sealing, and collecting their garbage | 16 | By about a third, if a ticket's two AES-GCM states were not made anew. |
| waking threads, small batches to the replicas, and their answers | over 35 | Yes: the door woke for every three datagrams. |

So about 30 µs was the floor for the process. The separate virtual machines add their tunnel, which in an overloaded edge machine's profile took another 40% on top of the process.

## Changes

One edge with four processors, three replicas and the drill, all on one busy machine. The three builds differ only in `internal/edge/datagramdoor`, and ran in turn three times. Every audit passed.

| door | µs of the edge's process for each write | p99, ms (links alone: 114) |
|---|---|---|
| as at `bb9731a` | 75.7, 63.8, 55.2 | 120, 125, 123 |
| `33b0949`: datagrams gather for up to 1 ms, and a batch of replies needs no further goroutine | 48.0, 48.8, 43.2 | 121, 127, 122 |
| `2fd3f68`: its own system calls, which allocate nothing and do not tell the scheduler | 49.0, 38.2, 40.3 | 124, 122, 172 |

The machine's load average was between 48 and 169, and was highest in the last run. The door rests for at most half a microsecond for each gateway that the edge knows, so a few gateways never wait for it.

## On separate virtual machines

One run at `40ed0df`, with four edge machines of four cores, 80,000 gateways on each, and five replicas. The rate was raised in steps. The audit passed.

| writes/s offered to each edge | for | the edge machines were busy | p99 (links alone: 115 ms) |
|---|---|---|---|
| 20,000 | 10 s | 45-57% | 190 ms |
| 30,000 | 10 s | 57-63% | 156 ms |
| 40,000 | 20 s | 86-95% | 21 s; about 23,000 were carried |

**The aim of 40,000 is missed,** and a million gateways were not run. The edges do not level off at their limit, but fall below it, because gateways whose datagrams are dropped begin to dial.
In 8 s of the last step, one edge began about 22,000 handshakes, of which 2,800 ended well. Handshakes took a third of its process's time, and the door's reading and sending under a quarter.
So the next gain is in keeping a gateway with a good ticket from dialling an edge that is only busy.

## Not done

- **Keeping every gateway's expanded keys.** They are 2.5 KB of the 3.8 KB that a write allocates. A cache that fits 80,000 gateways would add about 130 MB to an edge, for about a tenth of its time.
- **ChaCha20-Poly1305,** which needs no expanding. It would be a second format for every client, and is not approved cryptography.
- **Fewer packets for each write.** Two is the least. An overloaded edge sends a third, `Held`, which keeps gateways from moving to other edges.
