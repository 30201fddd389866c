# A drill for ten million gateways

## The problem

The target is 10,000,000 gateways that write rarely and act together. A drill's gateway took 38 kB, a port and a 1 ms handshake, so that fleet
needed 380 GB and nobody could try it. And a run in which most writes were refused ended with "Audit passed", since a refusal breaks no promise.

[The drill's reference](../docs/reference/drill.md#warm-fleets) describes what was built. This page has the choices, and what the first runs showed.

## Choices

| question | options | chosen, and why |
|---|---|---|
| What plays a gateway? | A prototype that builds datagrams itself: 120 MiB and 8 µs a write, but no retries, links or audit, and one round trip where the client makes two. A whole client for each waking (not built): at least the 54 µs that one costs already, and goroutines and timers for each. The client's core under a small host. | The core. A drill must show what clients do to a cluster in trouble, and below that turned out to be most of the load. |
| What does a sleeper keep? | What a reboot keeps, which loses the 4 s for which a client may write without asking first, and its back-off. Or all that changes the next write. | All of it: `gateway.Resting`, 72 bytes. A test requires the same requests at the same times from a core that rests and one that stays. With the schedule and the tally a sleeper is 144 bytes. |
| Where do tickets come from? | Real handshakes: about three core-hours. Stored tickets: about 1.5 GB. Made again at each waking. | Made again, in about 2.5% of a shard's time. Only `fleet/tickets.go` knows that the keys come from a replica. |
| What is "has written before"? | Only the clients believe it, which is instant, but the replicas' tables would then grow during the peak. Or a real write by each. | A real write, with a time limit and a count in the summary. 9.4 million took 110 s. |
| Two million listeners? | Each needs a TLS connection. | A sample. At 10,000 a table, two shards on a busy machine had not finished the handshakes after 100 s. It is now 2,000. **So the cluster's cost for two million listeners is untested.** |
| Who wakes first in a shard that is behind? | In order of time, which gave commands a p99 of 4.9 s when the drill was 5.4 s late. | Commands first. |

## What the drill costs

All figures are single runs on a shared 32-core AMD EPYC, at low priority, **with a load average of 21 to 310**. Counts of outcomes can be trusted more than times.

With 10,000,000 gateways and 50,000 writes/s, four shards took 3.0 GiB and 62 µs a write, and eight took 3.2 GiB and 69 µs. The observer took 1.9 GiB at most, and 7-9 µs.
The audit of 40,000,000 writes by itself took 2.9 GiB, and 3 s at the end. A shard's record is 13 bytes a gateway.

That is eight times the prototype's time. A write is two round trips. A third of a shard's time is system calls, which on loopback include
the delivery, and the rest is spread thinly: opening and handling replies 27%, waking 15%. No single fix showed.

With vouchers the figure was still 63 to 75 µs, but half of that came from shards that were mostly idle, and woke each millisecond with cold caches. These are single runs of one shard at 25,000 writes/s, each write waking a gateway.
System calls did not change, so their share is a steadier measure than the time.

| change | µs a write | system calls' share |
|---|---|---|
| none | 36 | 21% |
| A waking gateway takes over the memory of one that fell asleep, in one block that is prefetched. Keys are expanded on the stack. | 28 | 30% |
| The clock's slots are arrays, and the audit sees a request before it is sealed | 28, on a busier machine | 33% |

The kernel now takes about 9 µs, which is what the whole prototype took. Segmentation offload would need datagrams of one size, and was not built. Whole scenarios with listeners now report 33 to 38 µs, in fewer and busier shards.

The write before the run took four requests, as any first write does in a table that turns over within a round trip. The drill knows that nobody else has its credentials, so it now sends that write at once. A million took 8 s, against 12 and 27 s in two earlier runs.

The later figures, by which a run is sized, are from an AMD EPYC that other work kept busy, with 10,000,000 gateways:

| part | memory | processor time |
|---|---|---|
| shards, 50,000 writes/s in all | 3.0 GiB, of which 1.3 are the sleepers; about 13 kB more for each gateway that is awake | 28 µs for a write that wakes its gateway, measured with 300,000 gateways in one shard at 25,000 writes/s |
| observer, reading three replicas | 1.6 GiB, and 1.9 with the final audit | 7 µs a write |
| the audit alone, of 40,000,000 writes to 10,000,000 topics | 2.9 GiB | 0.7 µs a write, and 3 s at the end |

The first two rows come from `drill FILE --warm --warm-for 60s --replicas 3 --receipts 16000000 --shards 4 --edges 4`, for one periodic group with `interval = 200`
and `duration = 45`. The last is `go test ./internal/lab/drill/audit -run - -bench TenMillion -benchtime 1x`.

Wrong guesses:

- An awake gateway was reckoned at 4 kB, and 3,000,000 were allowed. With garbage it is about 13 kB, so the limit is now 125,000 for each shard.
- The writes before the run went group by group. When topics ran out, the first group had them all, and no record was stored for 40 s. They are now shuffled.
- At full size the audit found five gateways whose writes the drill had skipped: they were woken in the instant that the run ended. That is fixed and has a test. The full-size run was not repeated.

## What broke first

[Later runs](the-whole-target.md) have the remedies in place.

No run lost, doubled or reordered a write. The scenarios' drain was cut to 20 s, and the writes before the run to 20-40 s, to keep each run within three minutes.

| run | scenario, scale | topics; receipts | writes | rejected | unknown | pending | drill late, p99 |
|---|---|---|---|---|---|---|---|
| 1 | `ten-million`, 0.05 | scaled defaults | 1,603,382 | 1,086,522 | 190,593 | 191,885 | 37 s |
| 2 | `power-cut`, 0.05 | scaled defaults | 604,802 | 392,170 | 115,207 | 0 | 4.7 s |
| 3 | `ten-million`, 0.05 | raised; scaled default | 1,603,382 | 0 | 446,496 | 346,553 | 41 s |
| 4 | `ten-million`, 0.05 | both raised | 1,603,382 | 0 | 0 | 0 | 55 ms |
| 5 | `power-cut`, 0.1 | both raised | 1,209,706 | 0 | 0 | 0 | 2.3 s |
| 6 | `ten-million`, 1, three replicas | defaults | 32,065,762 | 2,563,856 | 1,497 | 24,722,877 | 78 s |
| 7 | `power-cut`, 1, three replicas | both raised | 12,098,791 | 0 | 0 | 10,745,449 | 57 s |

1. **Topics.** Only a fifth of the fleet gets a topic of its own, so two thirds of all writes are rejected, from the first second (runs 1 and 2).
2. **Receipts.** With room for topics, the steady load is carried. At the peak the cluster stores 4,000-11,000 writes/s of 50,000, and 28% of all writes end as unknown (run 3).
   Clients then spend 24 messages on each acknowledged write, against 2.5 in run 4. That load is also what made the drill late, so its pending writes are partly the drill's.
3. **The second round trip.** With both limits raised, every write is acknowledged. But a rare writer first registers without its write, so its p50 is 197 ms on links whose p99 is 115 ms (run 4).
   The target is a p99 of 215 ms. The steady windows gave 246-430 ms, and 10,000,000 gateways at 50,000 writes/s gave 238 ms.
4. **Listeners of a site that is lost.** Commands were heard with a p99 of 84 ms before the loss. Over a run that includes it the p99 was 5.1 s, of 140 commands, against a target of 2 s (run 4). The cause was not traced.
5. **Processors.** At a twentieth of the size, the peak with the loss of a site met its target, with a p99 of 0.8 s and a longest gap of 226 ms (run 4). At a tenth, the alarms' p99 was 5.2 s against 5 s, with the drill 2.3 s late (run 5).
   At full size this machine decides the result. It stored about 100,000 writes/s of the steady 185,000, in 23 GiB and 10 GiB of disk, and the primary changed 16 times (run 6). Edges took about 130 µs a write, twice the drill's share.

Runs 6 and 7 show that the drill and its audit hold ten million gateways and 32,000,000 writes. They say nothing of what thirty machines would do.
Replicas that remembered 9.4 million gateways peaked at 2.3 GiB each, with 1,024 topics.

## The rules as built

### A warm gateway's states

During the run, a gateway is in one of three states. Every event and every check applies to all three.

- **Asleep,** while it has no unfinished write, session or connection. It takes 144 bytes.
- **Awake.** It takes about 13 kB, and runs the Go client's core on one of 32 shared UDP sockets.
- **Whole,** as without `--warm`. That is at most one gateway in 17, and 256 of a scenario's group. Holders, groups with `transport = "tls"`, and gateways with a clone or a duplicate registration are always whole.
