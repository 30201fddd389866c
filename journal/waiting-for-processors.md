# Waiting for Go's processors

## The problem

The aims are twice dragonboat's rate with one write in flight (W1), and four times with sixteen (W2). Neither had gained since the first version.
[An earlier entry](where-a-write-waits.md) found W1's two longest waits at the edge, and blamed the core's lock.

All figures are from idle machines of 32 cores, by `peers run -peer harrowgate -window 2s -read-back=false`, unless they say otherwise. A cell lists every run, and the variants took turns.
Each sitting had another machine, so only figures within a table compare. Every run stored as many writes as it acknowledged.

## What the fixes since 0.7.0 cost: nothing that shows

| thousand writes/s | 0.7.0 | `4cb9b6e4` |
|---|---|---|
| W1, for 3 s | 225, 227, 229 | 224, 224, 228 |
| its servers' µs a write | 51.0, 47.2, 47.5 | 49.1, 48.8, 48.0 |
| W2 | 910, 913, 871 | 894, 916, 909 |
| W2 with 16 bytes | 1,602, 1,419, 1,375 | 1,491, 1,463, 1,570 |
| W2 on 100,000 topics | 944, 779, 811 | 854, 838, 906 |
| W3's p50; its p99, ms | 8.5, 9.5, 9.3; 64, 136, 191 | 8.9, 8.9, 8.1; 41, 49, 13 |
| 256 KiB; 200 kB by MQTT | 1.90, 1.75, 1.27; 1.81, 1.52, 1.79 | 1.58, 1.26, 1.59; 1.83, 1.57, 1.65 |
| one writer | 0.86, 0.85, 0.70 | 0.81, 0.84, 0.76 |
| 500 clients by HTTPS | 112, 108, 107 | 119, 114, 110 |
| by MQTT at QoS 1; at QoS 2 | 117, 123, 115; 62, 58, 61 | 124, 118, 117; 65, 64, 62 |

The last four rows ran for 1 s. W3's short window still holds its start. No row is worse in every run.

## Two causes

**The door's readers held the edge's processors.** A busy door had a reader for each socket, and a socket for each processor. They waited in `ppoll` and `select`, and a goroutine in a system call keeps its processor
until Go's monitoring thread takes it away. So a link's reader or writer often had none. The readers now wait in Go's poller, as the lone reader did.
Each of them also woke for a handful of datagrams, so there are now only as many as keep each a third busy, and at least two. One that falls 3 ms behind brings all the others back.

**The log kept the monitoring thread awake.** That thread sleeps when all processors are idle. The next blocking call wakes it, and it then naps 20 µs at a time, or 70 with the kernel's slack, until it has had nothing to do 50 times.
A replica syncs more often than that, so the naps never ended: they were 10 to 18% of its time with one writer. [Three cures had been rejected](replicas-time.md#the-monitoring-thread).
The fourth is never to be all idle. While syncs come within 8 ms of each other, the log's goroutine waits for the next on a futex, and the process has one more processor for it. That is `procs.Perch`.
It yields every 4 ms, or Go would take the processor away, and begin its naps again. A replica on one processor is unchanged.

| W1; from the third row on, each adds to the second | thousand writes/s | servers' µs | clients' µs | the replicas' monitoring threads woke, thousands | kept |
|---|---|---|---|---|---|
| `4cb9b6e4` | 218, 242 | 52.6, 45.3 | 43.2, 41.3 | 56, 69 | |
| the readers wait in Go's poller | 251, 267 | 46.3, 45.2 | 38.3, 38.3 | 64, 71 | yes |
| two readers in place of seven | 252, 262 | 43.1, 41.9 | 38.6, 37.7 | 70, 70 | yes |
| the log waits on its own processor | 260, 273 | 43.9, 42.3 | 38.3, 36.9 | 10, 9 | yes |
| another goroutine sleeps on a processor instead | 241, 264 | 46.7, 44.1 | 39.4, 38.6 | 28, 24 | no |
| `GODEBUG=schedtrace=2000000000` instead | 259, 262 | 44.8, 42.8 | 38.1, 37.5 | 38, 27 | no |
| a build guided by a profile | 259, 269 | 44.9, 44.6 | 37.8, 37.3 | 66, 73 | no |
| 16 processors for each server, in place of 6 | 252 | 49.0 | 39.2 | 69 | |
| the clients on 12 processors | 265, 269 | 49.8, 48.9 | 37.7, 36.5 | 72, 76 | |
| logs in memory | 290, 299 | 43.2, 42.5 | 36.9, 35.8 | 51, 53 | |
| a loop of the lowest priority on each core, so that none halts | 166, 172 | 47.0, 44.9 | 36.3, 33.5 | 61, 66 | |

With one writer the log's processor took the servers from 2,826 and 2,791 µs a write to 2,005 and 2,139, and the p50 from 1.10 and 1.13 ms to 1.02 and 1.08.
The guided build gains about 2% in W1 and 4% in W2. It would have every package compiled twice, and its profile would go stale.

**The price.** When all of an edge's processors are busy, Go looks at its poller only every 10 ms, so a reader that had nothing to read may notice a datagram that late. A replica shows one more processor than its `GOMAXPROCS`.
On a busy machine, an edge on two cores that was offered 130,000 writes a second carried 93,000 and 89,000, against 85,000 and 81,000 before. `bench/overload` was not run again.

## The slowdowns from 0.6.0 to 0.7.0

| W2 | thousand writes/s | p99, ms | thousands a second, in the window's first four quarters of a second |
|---|---|---|---|
| 0.6.0 | 1,106, 1,128 | 47, 43 | 982, 1,083, 1,135, 1,142 |
| `4cb9b6e4` | 1,001, 1,068 | 56, 51 | 831, 892, 970, 1,084 |
| that, with handshakes never held back | 1,111, 1,130 | 47, 45 | 996, 1,073, 1,132, 1,128 |
| or with clients that keep their first stream for 10 s | 1,100, 1,075 | 64, 58 | 1,089, 1,097, 861, 1,137 |

**With 256 bytes the loss is all in the first two seconds.** The clients begin on datagrams, and then dial. The edges are behind, so they begin few handshakes, and so stay behind.
Keeping the first stream would help only programs that dial long before they write, as the benchmark does, so it was dropped.

**With 16 bytes it lasts.** A window then fits a datagram, and nobody dials. 0.6.0 made 1,858 and 1,919 thousand writes/s, and `4cb9b6e4` 1,611 and 1,677.
The clients took 8.4 and 8.0 µs a write against 9.7 and 9.2, and the primary's apply lane 373 and 352 ns against 429 and 410. The readers' waits made no difference.
The clients' part came from [serving replies on the shared poller](few-processors.md#w1-and-w2), probably because the sixteen callers that one reply wakes were then spread among processors. Such a reply has its own goroutine again.

## The result

The new build has both cures, and the other changes up to `1bc4c382`. **The host was busy in the first two rounds,** in which the machine's processors waited 126 s for it. The third was calm.

| thousand writes/s | 0.7.0 | new | new, with one more change | dragonboat |
|---|---|---|---|---|
| W1 | 230, 228, 254 | 265, 236, 272 | zeros ahead: 260, 266, 273 | 201, 124, 244 |
| its servers' µs a write | 48.3, 45.9, 42.1 | 39.5, 44.0, 39.1 | 41.0, 40.9, 39.0 | 61, 70, 54 |
| W2 | 963, 965, 1,050 | 1,087, 763, 1,110 | a hello for bulk: 798, 848, 1,203 | 301, 345, 365 |
| W2 on 100,000 topics | | 884, 1,105, 1,092 | the same: 1,092, 1,023, 1,105 | |
| its p99, ms | | 71, 49, 47 | 49, 50, 46 | |
| W2 with 16 bytes | 1,435, 1,260, 1,649 | 1,263, 1,677, 1,773 | **a reply's own goroutine: 1,791, 1,854, 1,849** | |
| its clients' µs a write | 10.3, 10.8, 9.1 | 10.9, 9.0, 8.7 | **8.1, 7.6, 8.0** | |
| one writer: servers' µs a write | 2,804, 2,632, 2,801 | 2,158, 1,851, 2,078 | | |

Only the reply's own goroutine was kept. **Both aims are missed:** in the calm round W1 was 1.1 times dragonboat's, and W2 3.0 times.

- **A hello for bulk** said that its gateway floods the edge with datagrams, and a busy edge began eight such handshakes in the place of one. It won four pairs of six, which does not justify a new signal. It was committed and reverted.
- **Zeros ahead** of appends of up to 256 KiB took a sync from 0.78 ms to 0.68 in the calm round. The rate did not move, and the log is written twice.

These ran once. 500,000 meters at 200,000 writes/s cost the servers 39.5 µs a write against 43.5, at a p99 of 10.9 ms against 11.6.
A Python client's medians were 671, 10,456 and 663 writes/s with one in flight, many, and 256 KiB, against 619, 9,585 and 782. The last was not traced.

## What stands in the way

| | W1 | W2 |
|---|---|---|
| µs a write: servers; clients | 42; 37 | 12; 12 |
| cores in use | 21 | 24 |
| so at most, on all 32: thousand writes/s | 405 | 1,330 |
| the aim, by dragonboat's 232 and 343 | 464 | 1,372 |

- **Both aims lie beyond the machine at today's cost for a write,** and half of that cost is the clients'. Apart from waking threads, no function takes 5% of any process.
- **W1's syncs** cost 12%, by the logs in memory.
- **W2 falls after about 8 GB,** to 300,000 writes/s in a run of 9 s. The disk itself took 3.2 to 4.9 GB/s from five writers for 8 s, but those overwrite 5 GB. Five `dd` into new files made 1.2 to 1.4 GB/s for 8 GB, and then 0.3 to 0.5. So the limit is this disk's rate for new blocks.
  With `-max-log-bytes 300000000`, so that segments are recycled, W2 held 1,132,000 writes/s for 9 s, at a p99 of 46 ms.

## Wrong guesses

- That the edge's lock made the links wait. It was the lack of a processor.
- That woken threads queue because halted cores are passed over. With no core halted the rate fell by a third.
- That fewer processors for the clients would still gain a fifth. That gain has gone.
