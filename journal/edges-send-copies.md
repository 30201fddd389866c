# Edges send their batches to every replica

## The problem

A million gateways got 310,000-420,000 writes/s of the 500,000 that they offered. No process was full, but the machines' links nearly were.
[Relays and stripes](spreading-entries.md) moved the four copies of each entry from the primary to the backups, and the replicas still had to send them all.

## What the machines can do

Five 8-core virtual machines with a tunnelled network, in a bare TCP test of 1.4 s for each row, on 16 connections a machine:

| traffic | MB/s | cores of one machine |
|---|---|---|
| one sends to four | 252 out | 2.0 |
| four send to one | 388 in | 2.8 |
| all to all | 185-307 out, and 226-256 in | 2.1-3.1 |
| all to all, in messages of 48 kB; of 16 kB; of 1 kB | 125; 105; 10 each way | 2.0; 2.9; 3.2 |

From the last row, a packet costs a machine about 70 µs and a megabyte about 4 ms. So **one packet costs as much as 16 kB**.

## The roofline

A write has 327 bytes of log, an answer of 82, and a record of 290 for each consumer of everything. The table gives the busiest link's bytes for each write,
and the writes a second that 250 MB/s then allows, with one such consumer.

| way | five replicas | three, or five with two down |
|---|---|---|
| the primary sends every copy | 1,390 out of the primary: 180,000 | 736: 340,000 |
| relay: it sends two, and backups pass them on | 736 out of the primary: 340,000 | 736: 340,000 |
| stripe: it sends one, and backups take turns | 409 out of the primary: 610,000 | the same |
| edges send copies, and the primary an outline | 327 into each: 765,000, or 1,190,000 at 388 MB/s | the same |

Stripes reach their figure only if the turns are shared perfectly around the backups that serve readers, and each further reader lowers it. Copies leave the outgoing links to readers and laggards.
An edge sends 1,635 bytes for each write in place of 327, which is 65 MB/s at 40,000 writes/s.

## Options

The mix of relay and stripe is at `325948a`. Stripe alone is that commit with `thinNetwork` always true, and relay alone is today's code with no batch copied.

**On separate machines**, 12,000 gateways sent bursts over ideal links, with a consumer and an observer that each read everything. One run each, audited. The first four rows
had the old flow control, with each edge's window fixed at 1 MiB in the second to fourth.

| way | p99 in ms, by second, at 150,000/s | at 450,000/s | carried when offered more |
|---|---|---|---|
| the mix, default windows, payloads a tenth larger | 25-53 | not carried | 255,000-400,000 |
| stripe alone | 31-37 | 147-459 | 336,000-457,000 |
| stripe alone, with batches and entries 2 ms apart and no wait for a lagging backup | 25-45 | 66-197 | 283,000-526,000, mostly 400,000 |
| copies, with batches 2 ms apart | 20-25 | 31-61 | 628,000-804,000 |
| copies, with the new controller and default settings (`64cd639`) | 27-31 | 37-45 | 655,000-885,000 |

With stripes, one or two backups were sending 200-234 MB/s, so their links were full. The last run's audit was incomplete: the observer had not read the last fifth of the log when its time ran out.

A whole fleet of 300,000 gateways with uneven rates, on 12 edge machines, at `64cd639`, in one run with a complete audit:

| offered | carried | meters' p99 | into a replica | busiest replica's cores |
|---|---|---|---|---|
| 450,000/s | all | 186 ms | 136 MB/s | 69% |
| 600,000/s | 563,000 | a backlog | 179 MB/s | 77% |
| 750,000/s | 720,000 | a backlog | 229 MB/s | 76% |

Version 0.2.0 carried about 290,000 of such a load, with ten smaller edge machines. The rate is higher in the last step because a backlog puts several writes in each registration.
The limit is now the replicas' processors: the apply lane was 71% busy on the primary and 96% on the slowest backup, and the tunnel and the audit's witness took three more cores beside the replica's three. So 750,000/s at a p99 of 250 ms is **not reached**.

One more such run, at `40ed0df`, had faults. It found no write lost or doubled on the three replicas that remained; the two that were killed were never read to the end.

| case | result |
|---|---|
| one edge machine of twelve has 1 s of delay and 5% loss, at 150,000/s | a p99 of 266 ms |
| two replicas down, 450,000/s offered | all carried, at a p99 of 190 ms |
| two replicas down, 750,000/s offered | 677,000 carried, which is 94% of the rate with five |

**In the [simulator of speed](speed-simulator.md)**, at scale 0.04 with the new controller. Applying bounds it at about 550,000 to 680,000.

| case | the mix | stripe alone | relay alone | copies (`2d207bb`) |
|---|---|---|---|---|
| writes/s in an overload | 298,000 | 290,000 | 346,000 | 547,000 |
| the same, two replicas down | 421,000 | 402,000 | 429,000 | 473,000 |
| the same, a cluster of three | 485,000 | 424,000 | 455,000 | 558,000 |
| p99 in ms: the primary loses power | 235 | 210 | 211 | 196 |
| a backup is frozen | 121 | 123 | 121 | 121 |
| two backups' links are too thin for the log | 121 | 147 | 420 | 121 |
| an edge is killed; is frozen | 314; 314 | 320; 319 | 312; 312 | 310; 310 |
| an edge's link has room for fewer than five copies | 121 | 122 | 121 | **249** |

## Choice

Copies, with relay for whatever was not copied. Stripes, their blame and the rule for thin networks are gone. Relay stays because a rolling upgrade, a far edge and a backup that edges cannot reach all need some way.

We had feared that ordering digests would put a new kind of repair into the commit path. It need not: the log, the acknowledgements and the votes are unchanged, and an outline is only a shorter way to send an entry.

| question | choice | why |
|---|---|---|
| How is a copy named? | By its batch's number, with a GMAC of the whole entry in the outline | The prototype hashed each batch with SHA-256 on five replicas. The entry's own checksum is not enough, since a stolen edge could forge a collision and split the replicas. |
| Who notices a late copy? | The edge, from counts that come with each backup's state | Every commit waits for every edge's copies, so one lossy edge would delay the whole fleet. |
| Which batches are copied? | Paced ones, and all while capacity is short | See below. Large ones were too, [until that cost one machine](one-machine.md). |

## What failed

- **Thresholds in bytes, again.** At first a batch under 512 bytes was not copied, and an entry under 16 KiB was not relayed. On thin links everything is small, so the primary sent four copies, and the simulator carried 19% of what was possible.
- **Copying every batch cost a tenth on one machine.** With two edges nothing paces the batches. In the two quiet rounds of three, `2d207bb` made 257,000 and 267,000 writes/s on W1, against 286,000 and 306,000 at `325948a`, and 5% fewer on W2.
  Builds of one commit with and without copies differed by about as much in processor time. So a small batch is now copied only when that is cheap or needed. That also gave the thin edge above its 121 ms back, while it is at ease.
  It was not enough: [`bb7f426` is still about 8% slower than 0.2.0 on one machine](against-peers.md#with-copies-from-the-edges), and W3's p99 is 3 ms higher. We did not manage to divide that between the copies and the pace of entries.
- **An edge's TLS sent each 16 KiB by itself.** It now gathers 256 KiB, as replicas already did. With that and pooled buffers, W2's processor time went from 13% above the old code's to 7%.
- **Entries at the edges' pace** replaced four constants. On separate machines, pacing batches and entries took the primary from 32,000 packets a second to 23,000 at 300,000 writes/s. An entry now waits for at most half a commit,
  since W3's p99 had risen by 3 ms.
- **Abridged answers** (`d9f60a9`, removed in `4707458`) coded each answer as its difference from the last: 31 bytes in place of 82, for 124 ns at the primary and 83 at the edge. The 51 bytes cost each side about 200 ns, and
  the primary's outgoing link is now four fifths idle. It was measured only in that benchmark.
- [Fewer bytes for a registration](log-bytes.md#nothing-more-was-taken-out) were not worth a new layout.

## The rules as built

### Spreading entries

An edge sends each batch of writes to the primary, and under a heavy load a **copy** of it to each backup. The primary orders the batches into an entry, and sends each backup an
**outline**: the entry without the batches of which that backup was sent copies. So a replica receives each write once, and sends almost nothing but answers and reads.

The backup puts the entry together, and checks it against a keyed hash in the outline, whose key no edge sees. From then on it is an entry like any other.
In format 5, a backup that still lacks a copy 4 ms after the outline asks the primary for just that batch. It does so for at most one copy in eight.
While outlines of four copies or more keep coming, a backup on Linux sleeps through its copies, and reads them together when an outline needs them.
A copy that is missing or wrong only makes the backup fetch the entry, so no promise depends on one.

| when | what happens |
|---|---|
| No writes have lately queued at an edge, and either there are fewer than five edges, or the batch has [patience](../docs/internals/edges.md#how-often) and the group takes under 48 MiB/s (2/(N+1) of that if N groups share its machines) | Its batches are not copied, since relaying them costs less. Copies begin when writes have queued for 20 ms, and go on for 0.25 s after the queue has gone. That time doubles, up to 16 s, while the queue returns at once. A queue starts no copies at an edge whose own processors are behind. |
| A backup has not counted an edge's copy within 100 ms | That edge sends it none until all have arrived, and for 0.25 s more. The pause doubles, up to 16 s, while the trouble returns at once. |
| A backup lacks over half of an entry | Another backup passes it the whole entry. The primary still sends to enough of them for a quorum, and sends a small entry to all if no other is in flight. |
| A backup holds 32 MiB of copies that no entry has used | The oldest are dropped. |

Entries to a peer are shared among four connections, and an entry takes no further batch beyond 96 KiB or what arrives within the edges' pace, whichever is more. The limit is 512 KiB at most, and always that if its batches have patience. Backups learn of such an entry's commit from the next entry or beat.
A backup that is silent, degraded or 40 ms behind is not asked to pass anything on.

Entries can arrive out of order, so a backup that sees a gap first waits as long as entries have lately taken, and only then asks for the missing
one. Each request lengthens that wait, so that it asks for about one entry in 128 at most.
