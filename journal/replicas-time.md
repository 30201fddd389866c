# A replica's time, apart from applying

The aim was half of the servers' processor time for a write. This entry is about all that a replica does besides applying the log.
Figures are from idle virtual machines of 32 cores with logs in memory, unless they say otherwise. Each sitting had another machine, so only figures within a table compare.

    TMPDIR=/dev/shm GOMAXPROCS=8 bin/swarm -harrowgate $PWD/bin/harrowgate -meters -gateways 2000000 -edges 6 -workers 6 -rate 200000

## Where the time goes

These are shares of one backup, by `perf`, which also sees Go's monitoring thread. The first column is before the dozing below.

| % | 200,000 writes/s | 40,000 | floor at 200,000 (est.) |
|---|---|---|---|
| applying, with decoding | 43 | 27 | |
| links: system calls, ciphers, copying | 16 | 18 | 5 |
| Go's scheduler | 14 | 15 | 2 |
| its monitoring thread | 4 | 12 | 0 |
| the index | 10 | 5 | 2 |
| the log, mostly the kernel clearing new pages of memory | 6 | 5 | 1 |

**So nothing here can halve a replica's time alone:** all but the first row at their floors would just do that. No single part is large, and each change below gains a few per cent.

## Backups doze through their copies

A backup was woken for each edge's copy of each batch, about 3,000 times a second, though a copy is of no use before its outline.
Now it raises `SO_RCVLOWAT` on those links while outlines keep coming, and lowers it when one lacks a copy. The kernel then wakes all their readers together.
An epoll set of the replica's own would save the two system calls for each link and entry, but would have to take deadlines and waiting writes from Go's poller too.

| four backups' µs a write; one run each | woken for each copy | dozing |
|---|---|---|
| 8 processors | 22.1, 22.5 | 22.6, 20.6 |
| 3 | 21.2 | 20.5 |
| 2 | 20.4, 22.7 | 19.7, 21.1 |
| *another sitting:* 8, and a million meters, which make four times the entries | 32.2, 28.3, 27.8 | 29.6, 27.7, 27.7 |

That is about 4%, and within the noise of any one pair. Wake-ups fell by a seventh, and not by the half that was expected: each outline still wakes several threads. The p99 did not rise.
With 5,000 writes a second from six edges, the backups made 20,000 of those system calls a second for about one copy in each entry. So they now doze only for four copies or more.
Pings share those links, so one that has dozed through a whole tick stays awake for the next.

## Fewer processors

| five replicas' µs a write, and the p99 in ms | 8 | 3 | 2 | 1 |
|---|---|---|---|---|
| 200,000 writes/s | 28.7, 26.9; 22, 24 | 26.5; 20 | 25.0, 27.1; 23, 31 | |
| 40,000 | 55.5; 13 | | 53.6; 14 | 44.7; 22 |

One processor saves a fifth, but the p99 rises by two thirds, probably because an acknowledgement waits behind a merge of the index or a collection. Two were no better than three at the higher rate.
**So a replica uses three while those keep up,** by the edges' `procs.Follow`. In three alternating runs, five replicas took 23.0, 22.7 and 23.7 µs a write with that, and 23.6, 24.1 and 25.5 without. The p99s were 17 to 19 ms either way.
A lightly loaded backup [now uses one](where-the-drill-goes.md#attempts).

## The monitoring thread

Each write to the log is a system call that Go's scheduler hears of. That wakes the monitoring thread, which then naps 20 µs at a time for as long as any goroutine runs.
With that thread's timer slack set to 1 ms from outside, five replicas on two processors took 46.6 µs a write at 40,000 a second in place of 53.6, and 25.1 in place of 25.0 at 200,000. **It is not in the product:**

| way | why not |
|---|---|
| Write `/proc/TID/timerslack_ns` | It needs `CAP_SYS_NICE`, which containers lack. |
| Set the slack, and run the program again | Every thread inherits it, and the scheduler's own naps of 3 µs would take a millisecond. |
| Keep the log's calls from the scheduler | A stalled disk would then hold up each collection, and with it the beats. |

## Idleness

Eight of the nine connections to a peer now carry a pulse every 400 ms, and not every 200. That takes 80 packets a second from each replica.
An idle backup took 4.8, 4.6 and 4.4% of a core, against 5.3, 5.8 and 5.7 in 0.6.0, and a primary 5.8, 6.0 and 5.8 against 6.5, 6.5 and 7.0. **The aim of 2% is far off.**
It needs [fewer beats and ticks](quiet-nodes.md#what-is-left), and both bear on the detection of failures.

## The index, and decoding

These are the least of 30 short runs on a busy machine, in ns a write.

| | before | after |
|---|---|---|
| sealing a run of 1,000 topics; of 300,000 | 93; 124 | 57; 97 |
| reading a command and its submit; a primary's survey of it | 59; 65 | 52; 57 |

The sort now begins at the first byte that differs, and stops once a topic is alone. Varints of up to eight bytes are read without a loop. Together they save about 1% of a replica.

| tried or considered | result |
|---|---|
| Writing an item's ops in place | 73.4 ns a topic in a merge, against 73.5. |
| Giving SHA-256 a padded block, and reading its state | 75 ns a key against 100, of which the block takes 55. It would rely on the layout of that state, for half a per cent. |
| Sorting 32 MiB at once while nobody searches, which saves a merge | Not built: 2% (est.), and the first narrow read would scan eight times as much. |
| No decoding ahead on a backup that keeps up | Committed and reverted. It was not timed by itself. It draws one random number less in the simulator, and three stories then fail: `TestAnMQTTGatewayWhoseHeldRecordsAreKeptFreesAFullDisk`, `TestASiteThatLosesLargePacketsInAShortageIsLeftInTime` and `TestARestartedEdgeTellsAValveThatItMayHaveMissedACommand`. The first story was wrong, and the second showed [a fault of the product](paths-between-replicas.md#when-the-fault-moves). Both are mended. The third was not traced. |

## Confirmations are screened, not appraised

A primary asked what every hand-over and confirmation was worth to a full disk, on the applying core, even with an empty disk. That took as long as applying them.
Logging them all unasked would break the promise that a repeated commit needs no log. So with room on the disk it now asks only that, which is one lookup, and the later applying finds the position in the cache.

## Against 0.6.0

These are three alternating runs of the command above, for 6 s each. They include that version's changes to applying and to the edges.

| µs a write | 0.6.0 | 0.7.0 |
|---|---|---|
| five replicas | 33.0, 28.9, 26.4 | 23.0, 22.7, 23.7 |
| all servers | 57.6, 54.3, 50.0 | 41.2, 40.0, 42.0 |
| the p99, ms | 25, 22, 21 | 18, 18, 19 |

That is a quarter less, and not a half. What stands in the way at the replicas is applying, and then the other rows of the first table.

On a busy machine, in drills of 2,000 writes a second that took turns, a frozen primary stopped writes for 152, 154 and 144 ms, against 144, 160 and 156 in 0.6.0. A killed one made no gap over 32 ms in either.
