# One processor while it keeps up

## The problem

Edges took about 26 µs a write at 200,000 writes a second, against a floor of 8, and 4% of a core when idle. The aim was half of all the servers' time.
Go's own profiles blamed the scheduler for a tenth. `perf`, which also sees the monitoring thread and the kernel, showed much more. These are the edges in `drill ten-million --warm --scale 0.05`:

| part | % |
|---|---|
| Go's scheduler: waking threads, looking for work, sleeping | 21 |
| Go's monitoring thread | 14 |
| Datagrams: reading, opening and the core; sealing and sending | 15; 9 |
| The feed of records for listeners and the consumer, and sending those on | 14 |
| The collector | 5 |

**That explains why a write costs more in the drill than in the swarm.** For three quarters of the drill an edge has only a few thousand writes a second, so it pays mostly for waking, which is a cost for each second.
A write there is also 1.5 messages, and is read once. And the drill's nodes wrapped their connections for faults, which hid them from the cheaper system calls that other nodes make.

Two things wake threads. While a processor is idle, every hand-over between goroutines wakes a thread for it. And each system call that tells the scheduler wakes the monitoring thread, which then looks again every 20 µs.

## What was built

- `internal/base/procs` sets `GOMAXPROCS` to one while that keeps up, and otherwise to all.
- No frequent call tells the scheduler. Readers of sockets wait in Go's poller, through an epoll set that is armed for one event, so that packets wake nobody while they rest. They rest on a `timerfd`.
- An edge's tickers fire together, and five times less often when it has no work.
- A reader of patient datagrams rests for up to 128 of them, and does not take what it has so gathered for a backlog.

## Measured

All figures are from an idle virtual machine of 32 cores, with logs in memory. Sittings differ by a tenth.

    TMPDIR=/dev/shm GOMAXPROCS=8 bin/swarm -harrowgate $PWD/bin/harrowgate -meters -gateways 600000 -edges 6 -workers 6 -rate 200000 -warmup 2s -length 6s

| one run each | edges' µs a write | an edge's wake-ups a second | worst second's p99, ms |
|---|---|---|---|
| 0.6.0 | 25.8 | 3,862 | 28 |
| the new waits and ticks, on 8 processors | 25.0 | 4,012 | 16 |
| on 2 | 21.6 | 2,159 | 18 |
| on 1 | 17.5 | 847 | 13 |
| on 1, and resting for 128 | 16.5 | 796 | 15 |

So the waits gain little by themselves, and a second processor loses half of the gain. That is why there are only two settings.

| in turn, three times | edges' µs a write | all servers' | worst second's p99, ms | an idle edge, % of a core |
|---|---|---|---|---|
| 0.6.0 | 26.5, 28.6, 26.0 | 71.9, 68.5, 65.3 | 31, 29, 18 | 4.1, 3.6, 4.5 |
| processors that follow the load | 20.2, 20.1, 19.8 | 54.1, 53.1, 52.9 | 22, 17, 18 | 2.4, 2.0, 1.5 |
| **and the longer rest, which is no backlog** | 17.8, 16.8, 16.2 | 49.6, 47.9, 46.6 | 17, 18, 14 | |

The newer builds also have one-off writes without a slot, and other changes to the replicas. **Edges take 0.63 of what they did, and the aim of a half is missed.**
An idle edge was measured for 4 s, in which the count of processor time has steps of 0.13%. It is at the aim of 2%, and not clearly under it.

These are single runs, of earlier rules for changing the count:

| | p99, ms | µs a write: edges; replicas |
|---|---|---|
| `rare` | 122 | 155; 157 |
| `everyday`, also in the 10 s of its failover | 126 | 91; 58 |
| `bystanders`, in its worst 10 s | 65 | |
| `ten-million --warm --scale 0.1`, where the servers took 167 to 172 | | 65; 93 |

Another run of `rare` had 737 ms, while the machine's processors waited 227 s for their host's.

## What is left

On one processor, 45% of an edge's time is system calls, of which sending one datagram is two thirds. On loopback that includes delivering it.
Opening and sealing take a quarter, a third of it for [expanding keys](edge-at-ten-million.md#keys). The core takes a fifth. Nothing else reaches 5%.

## What failed

| tried | result |
|---|---|
| Twice as many processors as the cores in use | On eight, the load that would take 0.58 cores on one reads 0.85, so it never got there. One processor is now tried from 1.1 cores down, with growing pauses if that fails. |
| All processors whenever a rest ends 4 ms late | That happens on eight processors too, so one was never tried. |
| All after 4 ms of backlog, or one late sample | Each pause of the virtual machine ended a trial. It now takes 20 ms, a crowded socket, or two samples. |
| Leaving the readers of single sockets to end by themselves | They wait in system calls, and so held up the one processor. Their shift now ends with the change. |
| The same limits for writers that wait for each answer | 256 of them carried 71,000 writes/s against 77,000. Their load now counts twice: 68,700 against 69,400. |
| Two processors in W1 | 167,000 writes/s, against 252,000. |

**The price.** Go cannot change the count during a collection, so an edge with over 256 MiB to scan keeps all. Go also no longer follows a container's limit that changes while the edge runs.
A reader of a backlog began on one processor, and two million records took 810 ms against 710, in one run each. A large answer now brings all processors at once, which was not timed.

## W1 and W2

W1 is as it was: 215,000, 222,000 and 222,000 writes/s, against 223,000, 217,000 and 231,000 for 0.6.0. Dragonboat had 204,000 and 219,000, at 61 to 63 µs a write against 48. **Both aims are missed.**
Four changes had gained a tenth on twelve cores. Here are two rounds on 32, with windows of 2 s:

| | thousand writes/s | servers' µs | clients' µs |
|---|---|---|---|
| the client of 0.6.0 | 220, 216 | 47, 50 | 45.6, 47.7 |
| **no goroutine for a reply, and fewer calls for the clock** | 225, 216 | 47, 50 | 42.1, 44.7 |
| and a set of sockets for every two processors, not four | 218, 231 | 48, 46 | 46.8, 44.7 |
| batches a quarter of a trip apart | 213, 238 | 48, 45 | 44.3, 41.6 |
| and a door that may rest for an eighth of a trip | 209, 236 | 48, 44 | 43.0, 39.8 |
| and one reader for all sockets | 186, 222 | 48, 44 | 44.5, 40.9 |
| or two sockets | 207, 222 | 46, 42 | 42.8, 39.0 |

Only the client's changes were kept, and their gain is barely above the noise. The others lost in one round and won in the next, but for the one reader, which lost in both.
A write spends 6.3 of its 9 ms between leaving the edge and its answer there, while a sync takes 1 ms. So the next place to look is the queues between the primary's stages.
The client's profile in W2 has no part above a sixth, and nothing was changed for it.

**W2 and HTTPS may have become slower.** In one calm pair of short runs W2 carried 912,000 writes/s against 1,035,000 for 0.6.0, and 500 HTTPS clients 86,000 against 107,000.
In three more pairs the machine's processors waited up to 159 s for their host's, and the ranges overlapped. The calmest runs again favoured 0.6.0, by about as much. The cause was not traced.
Eight later pairs, in which both releases' clients met both releases' servers, put the loss in the servers. In the six calm ones W2 carried 1,098,000 to 1,192,000 writes/s against 1,171,000 to 1,268,000, or about 5% less, at 1 to 5% less of the servers' time.

On a calm machine neither loss showed again, and [the waits turned out to be at the edge](where-a-write-waits.md).

## The drills, with all of these changes

Three alternating runs of `4e0c6b19` and 0.6.0, on an idle machine of 32 cores. Every audit passed. In the first pair the machine's processors waited 639 and 161 s for their host's.

| | 0.6.0 | new |
|---|---|---|
| `rare`: p99, ms | 126, 122, 122 | 123, 121, 122 |
| `rare`: edges' µs a write; replicas' | 240, 184, 199; 147, 151, 159 | 176, 154, 157; 143, 146, 147 |
| `everyday`, with its failover: p99, ms | 3,932, 127, 126 | 127, 127, 127 |
| `everyday`: edges' µs a write; replicas' | 144, 105, 101; 72, 59, 56 | 95, 99, 98; 56, 58, 58 |

So these drills, whose figures include the fleet's first handshakes, gain far less than a steady load does.

## The rules as built

### Goroutines

A replica's core is behind one lock, and each event (a message, a tick, finished work) runs on the goroutine that brings it.
Slow work runs outside the lock on five lanes (log, apply, decode, read, bulk), all but decode in order, and consumers' reads on a pool of their own.
The bulk lane does checkpoints, repair and trimming. The decode lane parses large entries while they are replicated or wait to be applied, two at a time.
So a sync, a checkpoint or a peer's catch-up never delays a heartbeat. A busy backup applies every 5 ms, or every 10 ms if it has no readers, since no write waits for that.
A replica runs on three of Go's processors while those keep up, by the edge's rule below. A backup with under 0.4 cores of patient writes runs on one, and so does an idle primary. Beside more than one, its log has [a processor of its own](waiting-for-processors.md).

Each core of an edge is also behind one lock. Its doors decrypt, parse and verify checksums before they take it.
The datagram door has a socket for each processor, beside [one for priority credentials](../docs/internals/edges.md#who-first). One goroutine reads the former until it falls behind. Then a team of two or more shares them, by how much work there is, and those queue their batches for one goroutine, so that none waits for the lock.

An edge runs on one of Go's processors while that keeps up, since waking threads would cost it half as much again. It takes all of `GOMAXPROCS` when it is over 85% busy (half that if writers are in a hurry), or requests have queued for 20 ms, or it has over 256 MiB of heap to scan. That is `internal/base/procs`.
So its frequent calls must not hold a thread: they wait in Go's poller, and so do its timers. An edge without work ticks every 50 ms, and not every 10.
