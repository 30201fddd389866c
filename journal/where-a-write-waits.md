# Where a write of W1 waits

## The problem

W1 has 2,000 writers that each wait for their answer, so its rate is 2,000 divided by a write's trip. The aims are 1.5 times dragonboat's rate at half its servers' time, and four times its rate in W2.
[An earlier entry](few-processors.md#w1-and-w2) put 6.3 of the trip's 9 ms in "the primary's queues", and suspected that W2 and HTTPS had become slower than in 0.6.0. Neither had been measured well.

All figures are from idle virtual machines of 32 cores, by `peers run -peer harrowgate -workload W1 -window 2s -read-back=false`, with logs on the disk, unless they say otherwise. Wherever the records were counted, they were those acknowledged.

## Against 0.6.0

`9cc0fc74` and `4cdfc409` took turns, each with its own client. The machine's processors waited under 2 s a round for their host's. A cell lists every run.

| writes/s | 0.6.0 | `4cdfc409` |
|---|---|---|
| HTTPS, 500 clients, 16 B, thousands | 111, 118, 118, 119 | 123, 124, 128, 125 |
| W2, thousands | 1,098, 1,110, 1,099, 1,037 | 1,086, 1,093, 1,058, 1,081 |
| W2's servers, µs a write | 13.9, 12.8, 13.7 | 12.4, 12.3, 12.2 |
| W2 with 16 B; with 100,000 topics, thousands | 1,959; 1,052 | 1,713; 987 |
| W1; 300 writers, thousands | 239; 85 | 243; 83 |
| MQTT, 16 B, at QoS 1; at QoS 2, thousands | 125; 64 | 123; 67 |
| 200 kB by HTTPS; QoS 1; QoS 2 | 2,070; 2,003; 1,395 | 1,998; 1,726; 1,370 |
| 256 KiB by the Go client | 1,728 | 1,781 |
| one writer: Go; HTTPS; QoS 2 | 857; 735; 383 | 898; 867; 449 |

| ms, one run each | 0.6.0 | `4cdfc409` |
|---|---|---|
| outbox: 1 line; 10,000; 300 of 200 kB | 30; 1,242; 690 | 32; 1,162; 751 |
| `publish`: 1 line; 50,000 in order; 2,000,000; 1,000 of 256 KiB | 24; 4,093; 3,834; 1,369 | 26; 3,853; 3,904; 1,355 |
| `consume`: 1; 50,000; 2,000,000; 1,000 of 256 KiB | 23; 105; 687; 324 | 21; 102; 655; 322 |
| 2,000,000 as JSON; with a name; in four shares; by `GET` | 2,250; 831; 1,160; 2,646 | 1,958; 769; 1,156; 2,853 |

**HTTPS had not become slower, but 7% quicker.** Its loss was the busy host's. Bulk `consume` is level again. W2 lost 1% by the means, which is within its noise, and more in the two single runs of its variants.

## The stages

Temporary timestamps followed each batch, and the third replica to sync it. These are means in ms, weighted by writes. The floor is the stage's own work, from profiles, and 0.06 ms for each thread that must wake.

| stage | W1 | floor (est.) | W2 | 500 MQTT clients, 16 B |
|---|---|---|---|---|
| at the edge, until its batch is sent | **1.07** | 0.3 | 1.3 | 0.30 |
| to the primary | 0.52 | 0.15 | 2.4 | 0.19 |
| until it is proposed | 0.15 | 0 | 0.2 | 0.13 |
| to the backup | 0.78 | 0.25 | 3.3 | 0.28 |
| behind the last sync | 0.55 | 0.5 | 2.2 | 0.27 |
| its own sync | 0.96 | 0.96 | 4.4 | 0.43 |
| the acknowledgement | 0.24 | 0.1 | 1.0 | 0.18 |
| until it is applied; applying; until it is answered | 0.22; 0.23; 0.19 | 0.06; 0.23; 0 | 1.8; 0.3; 1.7 | 0.09; 0.16; 0.09 |
| until the edge's core has the answer | **0.76** | 0.1 | **8.8** | 0.22 |
| the reply, the client, and the next request's way to the core | 2.6 | 1.5 | 2 | 1.6 |
| the trip | 8.3 | 4.2 | 29.5 | 3.9 |

**The primary's own queues hold 0.6 ms, not 6.3.** The longest waits that are no work are the two at the edge. In W2 one of those is nearly a third of the trip.
W1 keeps 20 of the 32 cores busy, and its threads wait for a processor for another 9 cores' worth: 64 to 84 µs for each waking. This kernel often puts a woken thread behind a running one.

## Larger batches: no

The first guess was that fixed costs rule: in a second, W1 makes 2,700 batches, 1,600 entries and 3,800 syncs. A cell has two runs.

| W1 | thousand writes/s | servers' µs a write |
|---|---|---|
| unchanged | 240, 230 | 44.0, 47.1 |
| the primary proposes only while its own disk is idle, which halves the entries | 225, 225 | 43.9, 44.4 |
| two entries in flight | 218, 219 | 44.2, 43.8 |
| an edge's batches are 1 ms apart | 232, 238 | 45.5, 44.8 |
| two sockets at the door; a door that rests four times as long | 243, 238; 228, 238 | 44.0, 45.0; 46.3, 45.2 |
| the idle disk, the 1 ms, two sockets and the rest together | 214, 213 | 41.0, 39.6 |
| that, with one entry in flight | 187, 191 | **38.5, 38.2** |
| backups that get their entries by relay sync every 4 ms | 227, 226 | 45.6, 44.7 |
| replicas on two processors; on one | 229, 233; 152, 144 | 45.3, 44.4; 45.0, 45.3 |
| edges on three processors | 220, 216 | 43.9, 44.5 |
| a link's reader sends up to 256 replies itself | 164, 167 | 61.0, 60.8 |
| the client's poller yields after each reply; half as many pollers | 238, 244; 232, 242 | 47.4, 46.7; 48.2, 46.8 |
| the door's readers wait in Go's poller, not in system calls | **259, 255** | 46.1, 46.5 |

An entry passes each stage whole, so a larger one takes longer at each. Proposing in step with the disk saved 0.2 ms behind the last sync, and added 0.35 before the proposal, 0.3 on the way and 0.35 in applying.
Even the largest batches leave 38 µs, against an aim of 30. In W2, copies from the edges made no difference to the rate, forced on or off, and nor did logs in memory.

## The edge's lock

Both long waits are for the one lock of the edge's core. The doors take it for many requests at once, and a link's reader took it again for each batch's answers: 3,000 times a second in W2.
Each time it may have to sleep and be woken. **Since `b67ccccd` it takes all the answers that it has read under one lock.**

Its gain in rate is **not proven**. The sitting that was to time it was spoilt: in 405 s the machine's processors waited 2,429 s for their host's, and 0.6.0 ranged from 96,000 to 200,000 writes/s in W1.

| evidence from busy machines, in W2 | result |
|---|---|
| 16 runs of that sitting, with six switches in a balanced design | The answer reaches the core 2.9 ms sooner, which is over 2.5 standard errors. The rate is 19% higher, with a standard error of 16. |
| five pairs elsewhere: ms until the core has the answer | 33, 23, 11, 4.7 and 3.7 before; 14, 8.0, 5.1, 5.3 and 6.1 after |

These were built too, and the same sitting said nothing reliable of their rates. None was kept.

| switch | what it does |
|---|---|
| `QUIET=1` | The door's readers wait in Go's poller. It gained 9% in the two calm runs above, and is the first to try again. It was not tried in an overload, for which those readers exist. |
| `HY=2` | Whoever unlocks the core yields its processor to a link that waits. |
| `IPL`, `SB`, `RD` | Fewer datagrams under one lock, fewer replies for one goroutine, and fewer readers of streams. |
| `INLB`, `SPREAD`, `FULL`, `APPLY` | The primary sends whole entries without a hand-over, on one connection, makes smaller ones, or answers after each. |

The switches and the timestamps are in the commit "Try switches and timestamps on the write path", which the next one reverts.

That sitting also had sizes that nobody had tuned to: 1,300 B, 3 kB, 9 kB and 70 kB. It ran out of time after two of them, so **those are still to be compared with 0.6.0.**
Its one run of 700 writers with 1,300 B gave 86,000 writes/s against 0.6.0's 99,000, and 24 writers with 70 kB gave 3,430 against 3,500.

## What stands in the way

| | Harrowgate | dragonboat | ratio | aim |
|---|---|---|---|---|
| W1, thousand writes/s | 240, 230 | 206, 234 | 1.07 | 1.5 |
| W1, servers' µs a write | 44.0, 47.1 | 60.4, 57.5 | 0.77 | 0.5 |
| W2, thousand writes/s | 1,073, 970 | 269, 342 | 3.3 | 4 |

**All three are missed.** These runs are of `4cdfc409`, with timestamps. `perf` divides a write's processor time so, in µs:

| | W1 | its largest parts | W2 |
|---|---|---|---|
| clients | 42.8 | sockets 12.4, Go's scheduler 6.4, sealing and opening 3.2 | 12.5 |
| two edges | 22.8 | sockets 8.5, opening and sealing 4.4, the core 3.7, the scheduler and its monitoring thread 2.9, waits in system calls 1.5 | 4.9 |
| five replicas | 22.3 | links 5.9, decoding and applying 5.3, the scheduler and its monitoring thread 4.8, the log 3.1, the index 0.9 | 8.3 |

- **W1's rate.** 330,000 writes/s at 88 µs is 29 busy cores, while the trip must fall to 6 ms. Threads already wait for a processor with 20 busy. Half of that time is the clients'.
- **W1's time.** 30 µs needs all of the scheduler's 9 and half of the links and the log to go. Larger batches take 6 off, and a fifth of the rate with them.
- **W2.** Four times is about 1,220,000 writes/s, which at 26 µs is all 32 cores. So the processor time must fall too, and no server's part of it is above a tenth.

Go's monitoring thread alone is a tenth of the servers' time in W1. `GODEBUG=schedtrace=2000000000` keeps it from the deep sleep after which it naps for 20 µs at a time: 53.5 µs against 56.8, in one busy pair.
That is a side effect of a setting for debugging, and a processor could then stay in a system call for 20 ms, so it is not in the product.

## Against 0.6.0, with all of these changes

`588920b0` and `9cc0fc74` ran in turn, three times each, on an idle machine of 32 cores, with `-window 4s`. Every count of records matched.

| thousand writes/s | 0.6.0 | `588920b0` |
|---|---|---|
| W1 | 233, 232, 242 | 242, 220, 226 |
| W2 | 1,066, 1,173, 1,113 | 1,133, 1,104, 935 |
| W1 with 700 writers of 1,300 B | 113, 120, 125 | 120, 117, 108 |
| W1 with 90 writers of 9 kB | 20.5, 20.7, 21.4 | 21.1, 19.9, 19.5 |
| W1 with one writer | 0.80, 0.82, 0.86 | 0.85, 0.85, 0.89 |
| W1 by HTTPS | 140, 132, 140 | 140, 140, 141 |

No row's ranges lie apart, so writers that wait for each answer have gained nothing that these runs can show.

The same runs had `drill bench/scenarios/everyday.toml`, with logs in memory, and passed its audit. **Its far tail has become longer,** because of [wrong guesses at one-off writes](one-off-writes.md#what-wrong-guesses-cost).

| the meters' writes, in ms | 0.6.0 | `588920b0` |
|---|---|---|
| p99 | 127, 126, 126 | 127, 127, 127 |
| p99.9 | 174, 172, 172 | 184, 184, 184 |
| the slowest | 245, 247, 251 | 336, 338, 322 |
