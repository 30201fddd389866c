# How an entry reaches four backups

Striping has since been replaced by [copies from the edges](edges-send-copies.md).

## The problem

The first run of `steady.toml` on separate machines (5 replicas, 8 edge and 8 load machines, 8 cores each,
tunnelled network) held 150,000 writes/s for a minute and then fell apart: p99 went from 0.2 s to 20 s, and
stayed there. No processor was busy. Sampling the primary's interface showed it sending 280-290 MiB/s, flat,
whatever else changed. A bare TCP test from the same machine gave 272-305 MiB/s in all, and 70-109 MiB/s on
one stream. A write is about 413 bytes of log with its registration and close, so four copies of 150,000
writes/s are 250 MiB/s before any consumer reads. On one machine none of this shows.

## Options

All three were built (commit `1d7facd`, chosen by an environment variable). One run each, on the same
machines, whose speed varies from minute to minute. "Fleet" is 300,000 gateways with tenfold skew, mixed
sizes and ideal links at 150,000 writes/s; "ramp" is 25,000 gateways with bursts of 16, stepping from 200,000
to 800,000 writes/s.

| option | primary sends | fleet: p99, by 10 s window | fleet: longest wait | ramp: highest step with p99 under 50 ms | ramp: most |
|---|---|---|---|---|---|
| star | 4 copies | 32, 32, 29 ms | 197 ms | not run: its links are full near 150,000/s | |
| relay: two backups each pass one copy on | 2 | 19, 19, 20 ms | 70 ms | 200,000/s | 310,000/s |
| stripe: each backup in turn passes one entry to the other three | 1 | 65, 57, 22 ms | 117 ms | 400,000/s | 700,000/s |

The star and stripe fleet runs passed their audits. The other three are latency figures only: the reader
of the time could not get through every replica before the run was ended.

Relay costs no hop, because the two backups that hear the primary directly are a quorum with it. It is
limited by one stream. Stripe uses all twenty links, but entries commit in order, so a pause in any one
backup holds up everyone; that is its 65 ms.

Edges sending bodies to all five was not built. It moves the copies to the edges, but a backup could then
hold an order without its body, which puts a new kind of repair in the commit path, and edges would hold
something that progress depends on.

## Choice

Each where it wins, decided for each entry:

- under 16 KiB: star. Little is at stake, and the fastest two of four answer.
- otherwise: relay, through backups that are at most eight entries behind.
- with over 1 MiB uncommitted: stripe. Only the overflow pays stripe's price.

Nothing about safety changed, since a backup takes an entry for its checksum chain and its view, not for
its sender. Backups now keep early entries in order, and fetch only when a whole heartbeat passes without
progress.

The mix, on the fleet load, with faults in the backups that relay (p99 of the second in which it began, then
of the following seconds): frozen for 6 s, 20 and 20 ms; killed, 61 and 20-25 ms; held to 200 Mbit/s, 74 and
18-27 ms. The audit passed. While a wiped backup was rebuilt, one second reached 161 ms.

## Striping sooner

At the peak of `storm`, 260,000 writes/s, a relay's stream is full at 80-89 MB/s, and the live group's p99 misses its target. We tried striping from 256 KiB
uncommitted instead of 1 MiB: one run each, back to back on 37 machines (`f11af73`). The p99 is in ms, for the storm's four windows.

| stripe from | the whole live group | on its least loaded machine | worst window outside the storm |
|---|---|---|---|
| 1 MiB | 211, 250, 324, 295 | 184, 205, 229, 186 | 254 |
| 256 KiB | 219, 190, 238, 260 | 199, 145, 145, 154 | 565 |

It helps at the peak, but the target is still missed: the slower load machines reached 430-930 ms in both runs, and edges retransmitted up to 800 segments a second in the first. And
it stripes much of the everyday load, where any backup's pause holds up everyone. That may be the 565 ms, though the primary's host was also busy in that run. We kept 1 MiB.

## The roofline

Twenty 8-core machines, in four clusters, gave these rates in MB/s to a bare TCP or disk test of 2 s:

| test | range | what it allows, at 287 bytes of log a write |
|---|---|---|
| one stream between two machines | 45-265 | 157,000 writes/s to one reader, on the worst pair |
| four streams between them | 90-437 | 310,000 by relay, and 1,250,000 by stripe, where a pair carries a quarter |
| all to all, into each machine | 253-489 | 800,000 by stripe on the worst machine, if it sends the log and the answers |
| synced writes | 347-804 | 1,200,000 |

## Many small entries

With four streams to each peer and the first windows in place, a ramp held 350,000 writes/s, and *fell* to 220,000-300,000 when more was offered. No
processor or link was half used. After a failover at 150,000/s it carried as little as 80,000. The count of entries gave it away: 44 to 130 a second, of about 500 KB.
A backlog made batches large, and the window then held one entry, which crossed each hop whole on one stream. The window took that time for queueing, and stayed at its floor.

One run each, on one cluster, with 12,000 gateways on ideal links. The p99 is the range over five seconds, in ms. These runs were not audited.

| change | p99 at 350,000/s | at 475,000/s | carried of 600,000/s |
|---|---|---|---|
| none (`2d9ba74`, in steps of 100,000) | 27-45 | not carried | 284,000 of 550,000 |
| large fixed windows | 37-45 | 49-197 | 520,000 |
| entries of 96 KiB, and batches of 48 | 37-53 | 61-246 | 507,000 |
| both | 33-53 | 45-164 | 581,000 |
| small entries, and windows with higher floors and more slack | 41-57 | 61-590 | 556,000 |
| the same, with Cubic at the replicas in place of the hosts' BBR | 29-115 | 37-57 | 599,000 |

We kept the last (`3516c38`), since a fixed window is a long queue on a slow cluster. For that reason bulk traffic then got its low floors back (`6fbaac2`).
We think that BBR lost because it paces a stream by what that has lately carried, but we did not watch it do so.

## The ways compared again

The same cluster and build, with the way fixed by an environment variable. The first two figures are p99 in ms, again by second.

| way | at 150,000/s | at 300,000/s | at 450,000/s | carried of 600,000/s |
|---|---|---|---|---|
| star | 23-27 | 33-131 | carried 376,000 | 375,000 |
| relay | 29-164 | 197-328 | carried 346,000 | 406,000 |
| stripe | 27-29 | 31-90 | 41-49 | 561,000 |
| the mix, on one stream to each peer | 27-29 | 25-115 | 41-590 | 525,000 |

Stripe no longer has its long tail, now that a backup asks the primary for an entry that is late, and a relay that causes this loses turns. It might do alone.
We kept the mix, because only that was measured with faults.

One rule did harm. A backup that trailed by 40 ms lost its stripes, and so got more through each of the others, over the links that had made it trail. At 500,000/s with
a consumer, p99 was 180-1,704 ms with that rule and 31-197 without it (`7fea28b`).

## How near we got

Three clusters at `7fea28b` with `6fbaac2`, steps of 10 s, random payloads of 256 bytes, and two readers of everything. They were not audited.

| offered | p99 of the step, ms | worst lag of a backup, ms |
|---|---|---|
| 300,000/s | 53, 73, 44 | 80, 8, 45 |
| 400,000/s | 53, 56, 43 | 13, 98, 22 |
| 500,000/s | 141, 172, 61 | 112, 127, 127 |
| 600,000/s | 737 (587,000 carried), 88, 240 | 193, 156, 276 |

So the log carries about three quarters of the worst machine's roofline, and 600,000/s at 50 ms is missed. The median stays at 17-26 ms up to 500,000/s.
The tail comes from single seconds at 150-300 ms, mostly with no gap in commits and no lag. That points to a stalled stream before the log, such as an edge's one link to the
primary, but we did not find it. The two readers together got 137-335 MB/s, which in most steps was less than they needed.

## Wrong guesses

- We first took the collapse for a full disk, because the run ended that way. The disk filled a minute
  later, for another reason: consumers could not keep up over this network.
- We expected stripe to lose to relay only with a failed backup. It lost with five healthy ones.
- When overload lowered the rate we blamed the edges' single links, and ran three edges on each machine. It fell further.
