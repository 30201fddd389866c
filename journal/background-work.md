# Background work yields

## The problem

Two replicas that returned 45 s behind, beside a consumer that started from 0, took a quarter of the live writes' rate. And the primary [held writes](flow-control.md) for a backup
that the quorum did not need, which halved the rate of an overload.

## Options

| option | why or why not |
|---|---|
| A fixed limit in bytes a second | It is too much for one cluster and too little for the next. Not built. |
| Read only from spare backups | With two away there is none. Leaving just the primary out made the laggards' 18.6 and 21.2 s into 21 and over 24. |
| **An allowance that follows the wait of writes, on the machines that the quorum needs** | It needs no estimate of any capacity. |
| The same, on every replica that is in step | It keeps the margin, but in a long overload consumers would get only the least share. |

The last two, in the [simulator of speed](speed-simulator.md) at scale 0.05. The figures are thousands of writes/s in an overload, for three seeds.

| | rate |
|---|---|
| all five well | 523, 569, 523 |
| one slow; one rebuilding (first seed only) | 470; 494 |
| one frozen, beside a consumer that falls behind | 419, 541, 555 |
| the same, if every replica in step yields | 446, 574, 574 |

In the worst of those the only spare serves the consumer, and commits probably wait for it now and then all the same. Without the consumer that run carried 497.

## One laggard at a time

Two that share the sources evenly are both back late, and the margin stays at 0 until then. In the simulator the old rules brought them back after 23 s and over 24 s.
Now it is 18.6 and 21.2 s, where the bytes and the bandwidth allow 14.6: the limit is how fast one replica applies entries.

## Wrong guesses

- **That the second laggard should always wait.** On separate virtual machines one replica took no more than about 190 MB/s, and two together 144 and 165. The sources idled while the second waited.
  It is now held back only while the first gains slowly.
- **That a queue of writes is always a reason to yield.** With two replicas away and a thin link at one of the other three, writes queued for that link. The two came back, yielded to the queue,
  and so never relieved it. The nearest now always gains. In a simulated overload with two behind, that cost nothing: 430,000 writes/s against 422,000.
- **That only applying can limit a laggard.** After an overload on separate machines, the second came back 27 s after the first, on an idle cluster. We infer that it was held back for one that was busy with its disk.
  A laggard now goes first only while it has little left to sync as well. That was not run again.
- **That a replica knows at once that it is behind.** It dates commits from when it hears of them. So one that the quorum needed took itself for in step, and yielded for its first quarter of a second.
- **That an unused allowance may grow.** Work that began then filled the links before any wait showed. It now grows only as it is used.
- **That a replica which replays its log reaches the end.** It read from the disk up to where memory had begun, which had moved on by then, and so stayed a tail behind for good.
- **That a fetch may begin with large pieces.** A thin link has no room for a window of them beside the live log.

## The rules as built

### Background work

Catching up, rebuilding, and reading for consumers that are behind take what commits leave of the machines that the quorum needs. Each replica has an allowance of bytes a second for such work.
It shrinks while writes wait 30 ms longer than they do without that work, and grows otherwise. It is never less than a sixteenth of the rate of the log, nor than what keeps one fetch or read running for a quarter of the time.
Work that touches no needed machine is not limited. Nor is catching up while commits wait for it, or reading for an edge's feed, which all its listeners wait for. And while writes queue, the nearest replica that is behind may fetch a quarter faster than the log grows,
since they may be queueing for a slow backup whose place it could take.
While the allowance holds readers back, reads that have waited under a second go first, and those that have waited 3 s are refused, since their edges have given them up.

If the other replicas cannot feed them all at once, replicas that are behind catch up one at a time. The nearest fetches first, for as long as it gains slowly. Meanwhile the others get the least allowance, and readers as much as the log grows by. Once it is in step it is a spare, and feeds the next.
