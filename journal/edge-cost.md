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

## Past the limit

A gateway cannot tell an edge that drops its datagrams from a link that blocks them, and after four misses it dials. Even the handshakes that an edge allows itself while it is behind
are then too many, since that allowance is a rate and not a share of the time that the edge has. Nearly all are wasted, and the gateway dials because the edge is short of that very time.

Only the edge knows the cause, so the rule is: **an edge that is dropping datagrams turns away a dial that comes only because datagrams go unanswered.** The hello says why it comes, and the kernel counts the drops.
A healthy edge drops nothing, so it serves a blocked gateway as promptly as before. Newcomers, consumers, renewals and gateways that know they are blocked never say it.

The runs were on one busy machine, with two edges, 6,000 gateways, 6,000 writes/s and 50 newcomers. For 12 s each edge was stopped whenever it had used its part of a core, and its socket buffer was
cut to a tenth to match. The builds of a row ran at the same time, since the machine's load average moved between 15 and 360. "No dials" is a client that waits 20 s before it dials, which bounds the gain. Every audit passed.

| part of a core | writes/s in the last 9 s: before | with the rule | no dials | handshakes that ended well: before, with the rule | newcomers' longest wait, s: before, with the rule |
|---|---|---|---|---|---|
| 12% | 3,355 | 4,706 | | 923, 75 | 7.2, 5.3 |
| 10% | 621 | 3,211 | | 773, 109 | 6.4, 7.1 |
| 10% | 2,321 | 3,706 | | 762, 112 | 7.9, 6.8 |
| 10% | 2,202 | 3,240 | | 703, 54 | 5.5, 6.3 |
| 10% | | 1,227 | 3,094 | | |
| 10%, while profiled | | 664 | 2,015 | | |
| 7%, stopped at most every 50 ms | 304 | 692 | 1,181 | 545, 56 | 5.6, 5.0 |
| the same | 532 | 787 | 1,378 | 405, 55 | 5.4, 5.5 |
| the same | 781 | 1,446 | 1,812 | 527, 63 | 4.4, 7.7 |

The edges carried at least 1.4 times as much in each of the seven pairs. **They still do not level off at their limit:** they carried 33-80% of what they did with no dials, since a dial that is turned away still costs
its connection and the reading of its hello. The p99 of 8 to 12 s hardly changed, as most of it is the backlog. That was worked off within about 4 s of the end, with or without the rule.
The ratios overstate what larger edges will show, because fixed costs take much of so small a part: in the profile, being stopped took two fifths of the edges' time. The rule has not been run on separate machines, nor beside looping devices.

The price is that a gateway whose link begins to block datagrams during an overload falls back 5 to 10 s later, and with a full handshake. Clients of 0.2.0 do not say why they dial, and gain nothing.

| option | against |
|---|---|
| Every gateway waits 20 s before it dials | It carries the most, but every blocked gateway would wait that long. |
| A gateway that is turned away waits out those 20 s | It carried 4,897 against 4,706, and 910 against 664: too little for such noisy runs to justify the longer wait. |
| Turn away hellos that resume a TLS session | It would cover old clients, but also consumers and blocked gateways, for as long as the overload lasted. |
| Empty a socket whose queue has stood for 60 ms | A fifth of the writes in the log were repeats of late datagrams, which this halved. But as many gateways dialled, and the edges carried 1,924 against 1,796. |

## Not done

- **Keeping every gateway's expanded keys.** They are 2.5 KB of the 3.8 KB that a write allocates. A cache that fits 80,000 gateways would add about 130 MB to an edge, for about a tenth of its time. Expanding them on the stack was [rejected](edge-at-ten-million.md#keys) too.
- **ChaCha20-Poly1305,** which needs no expanding. It would be a second format for every client, and is not approved cryptography.
- **Fewer packets for each write.** Two is the least. An overloaded edge sends a third, `Held`, which keeps gateways from moving to other edges.
