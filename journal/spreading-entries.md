# How an entry reaches four backups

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

## Wrong guesses

- We first took the collapse for a full disk, because the run ended that way. The disk filled a minute
  later, for another reason: consumers could not keep up over this network.
- We expected stripe to lose to relay only with a failed backup. It lost with five healthy ones.
