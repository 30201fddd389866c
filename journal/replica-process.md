# Around the protocol: locking, group commit and a full disk

Figures are from `bench/peers` on one otherwise idle 32-core virtual machine, with 3 s windows. A cell lists
three runs, taken alternately with the other rows of its table. The trial settings are in commit `8a5a640`.

## One lock, not an event loop

Waking a thread is the largest single cost of a replica at moderate load: a fifth of a backup's samples were in
the kernel's task switch, against a fifth for applying entries. An event loop would add a wake-up to every
message and every finished job, so whichever goroutine has an event takes a mutex and runs the node itself.
The loop was not built, so this choice is reasoned and not measured.

## When to propose

At 150,000 writes/s a batch took 4-5 ms from the edge and back, though a sync took 0.6 ms and a lone write
1.0 ms. The first rule was at most two uncommitted entries, or one a millisecond. We tried what might hold
the rest.

| setting | W1 k/s | W3 p50 ms | W3 p99 ms |
|---|---|---|---|
| two uncommitted | 233, 250, 267 | 6.1, 5.0, 4.9 | 19.7, 9.3, 9.1 |
| one, or one every 3 ms; `GOGC=400` | 197, 225, 219 | 6.0, 5.8, 6.4 | 16.0, 10.2, 11.6 |
| `GOMAXPROCS=4`, `GOGC=400` | 229, 247, 195 | 6.3, 5.2, 6.7 | 12.5, 9.9, 12.2 |

| setting | W1 k/s | W3 p50 ms | W3 p99 ms |
|---|---|---|---|
| two uncommitted | 228, 255, 261 | 5.7, 4.9, 4.9 | 12.9, 9.5, 9.1 |
| eight uncommitted | 243, 257, 278 | 4.8, 4.1, 4.4 | 10.5, 7.9, 8.1 |
| 100 µs scheduler slices for replicas | 248, 263, 260 | 5.2, 4.9, 4.8 | 10.3, 10.5, 10.3 |
| and 300 µs for edges | 261, 268, 269 | 5.2, 5.0, 4.7 | 10.4, 9.8, 9.6 |

Only more entries in flight lowered latency in every round: the log's writer already groups syncs, so waiting
at the primary groups twice. But entries under 16 KiB go to all four backups directly, and many of them would
fill the primary's network. So the limit is eight for entries of 16 KiB, and two for smaller ones. That mix
was not measured against the others; its p99 in a later, noisier sitting was 11.8, 9.9 and 11.6 ms.

Wrong guesses: that fewer, larger entries would save processor time (W1 cost 44-48 s a million either way);
that the garbage collector made the tail (`GOGC=400` doubled memory and gained nothing); and that replicas
mostly waited for a core behind the edges (short slices took about 0.3 ms off the round trip, and nothing off p99).

## Reading ahead

The store bypasses the page cache, so each megabyte for a consumer waited for five or six device reads in a
row. Reading three 2 MiB chunks ahead took a consumer from 444k, 590k and 378k records/s to 641k, 683k and 657k
after W1, and from 258k, 384k and 203k to 538k, 622k and 652k after W2. The rest of the way to 1.3 million came
from streaming the frames. Long polls are looked at every 5 ms and not at every entry, which bounds what
consumers at the tail cost.

## Whose full disk stops writes

If any full replica stopped them, one backup's disk would be a single point of failure. If only the primary's
did, backups could fill until no majority could write. So writes stop when the primary is full, or when the
backups with room make no majority. Positions are logged whatever the budget says, because refusing one could
refuse the very thing that frees space.

That let consumers grow a pinned log as fast as it could sync. A hard ceiling does not work. Refusing the commits that
free nothing stops a consumer that waits for each commit before the one that would, and an HTTPS consumer needs a logged
entry even to read. So past the budget they are paced instead, to 16 KiB a second, which is at most 1.3 GiB a day. The price
is that a consumer which waits for each commit makes four a second until the log is back within its budget.

## The rules as built

### Connections

| listener | takes | carries |
|---|---|---|
| peer | replicas | Nine connections from each peer: one for heartbeats and votes, four for new log entries, and four for catching up and checkpoints. |
| link | edges | Batches, their copies and answers, grants, the replica's state every 20 ms (100 ms without news), revocations, and the edge's ping every 250 ms; either end closes after 2 s without a byte. Reads use links of their own. |
| admin | operators | JSON over HTTPS. |
| metrics | anyone who can reach it; loopback by default | Metrics, health, readiness and profiles. |

On Linux, peer and link connections use Reno, because BBR is slow after a quiet spell, and Reno is the one other choice that needs no privilege.

A certificate of another cluster or role is refused, and a revocation also closes its live connections. A closed
heartbeat connection counts as that peer's death at once. A connection to a peer that is silent for 1.5 s is
replaced, and dialling is repeated at least every 200 ms.
