# One reading of the log for all shares

## The problem

The Kafka door's benchmark showed that a record cost the replicas 1,700 ns with one share, 3,400 with 8 and 6,600 with 64. At the target's peak, shares read a million records a second.
The kernel's count of bytes showed why: 8 shares read the log 8 times. An edge asked for each share's pieces apart, at whichever backup seemed quickest, and each piece had a pass of its own.
With 64 shares some passes were shared, but each record was then hashed once for every share.

The roofline is what one reader of the whole prefix costs: one read, checksum and decoding of the log, and one encryption and send of each record. That is 675 ns for 190 bytes, of which TLS and TCP take about a quarter.

## Options

| option | outcome |
|---|---|
| Hash each record once in a shared pass | Not built. Hashing was 5% of the profile with 8 shares, and reading and decoding were 60%. |
| The edge reads the whole prefix, and divides it | Not built. Shares at different edges would each pull every record, and only a replica knows who holds a share. |
| An index by share | Not built. Every entry holds records of nearly every share, so each would still read the whole log. |
| **A replica caches decoded records by share, and all shares read a stripe of the log at one backup** | Chosen. It needs no change of protocol, and every rule is still applied to each record for each reader. |

## Each step

Replicas' processor time for a record, in ns, with eight members. These are single runs, with everything on four cores of a shared machine.

| | 8 shares | 64 shares |
|---|---|---|
| before | 3,282 | 6,238 |
| the cache and stripes, `a50b29a4` | 2,590 | **13,098** |
| a share waits for those that it outruns, and stripes stay put, `b3e6c746` | 1,278 | 2,345; 1,890 |

A quiet machine confirmed the first step's loss: 3,578 became 1,777 with 8 shares, and 4,780 became 10,782 with 64.

## Wrong guesses

- **A cache keeps its readers together, since the first pays for the misses.** That holds only within the cache's reach. Uneven shares drift out of it, and then each reads the log and also fills the cache for nobody.
  Now a share that is 96 to 384 MiB ahead of another waits up to 300 ms for each read. It waits only for a share that gains 16 MiB in half a second, so a slow or stopped worker holds up nobody. Near the log's end it never waits.
- **An edge should take stripes from a backup that answers slowly.** `a50b29a4` did. But hits, misses and waits differ far more in delay than backups do, and a stripe that moves is read twice. It was removed together with the step above, so its own cost is not known.
  The price is that a backup with a slow disk keeps its stripes, until it lags or is silent for 1.5 s.
- **Commit numbers measure distance.** A cold start skips about 2^48 of them, so one block could make the log look empty. `2359a318` bounds what a block counts for. It was not timed by itself.
- **The Go consumer's stretches need no change.** Each held 8 MiB of its own share, so six spanned more log than the cache holds. `2db6fb1a` divides them by the number of shares. That was not timed by itself either.

## Figures

On 32 cores, alternated, with `go test ./test -run '^$' -bench Kafka/./members=8 -benchtime 1x`. Each node has `GOMAXPROCS=4`, and the edge is held to four cores. There are four million records of about 190 bytes from 200 gateways,
so 64 shares are very uneven. Every run's checksums were right. In the second and third runs of each, the machine's processors waited 22 to 67 s for their host's.

| | shares | thousand records/s | replicas, ns a record | times that the log was read |
|---|---|---|---|---|
| before, as in `68533712` | 8 | 1,049; 707; 751 | 3,310; 4,500; 4,422 | 8.0; 8.1; 8.6 |
| after, as in `54ec36d9` | 8 | 2,580; 1,588; 2,123 | 1,202; 1,515; 1,318 | 1.1; 1.1; 1.1 |
| before | 64 | 512; 390; 380 | 4,898; 6,330; 6,458 | 6.8; 7.0; 8.2 |
| after | 64 | 1,948; 1,512; 1,402 | 1,855; 2,168; 2,407 | 2.0; 2.2; 2.7 |

Go consumers had one run of each, with `-bench 'WaysOut/190B/(go|shares)'`:

| shares | thousand records/s: before, after | replicas, ns a record: before, after |
|---|---|---|
| none | 2,726, 3,048 | 835, 810 |
| 8 | 934, 3,050 | 3,065, 1,145 |
| 64 | 450, 1,141 | 6,065, 2,825 |

Two smaller changes followed. A pass reads the log into recycled buffers, and a share that the cache serves no longer clears the reader's whole list of records. They were timed together, alternated on 32 cores, with Go consumers.
The figures are the replicas' ns for a record. The last row is `-bench Following`, whose shares read at the log's end, and includes the writing.

| shares | before, as in `51389036` | after, as in `6d1eb92a` |
|---|---|---|
| none | 765; 735; 660 | 675; 655; 655 |
| 8 | 1,040; 1,025; 950 | 990; 925; 955 |
| 64 | 2,005; 2,155; 1,805 | 1,725; 1,605; 1,970 |
| 64, beside 490,000 writes/s | 9,870; 10,130; 9,940 | 9,580; 9,040; 9,140 |

The medians fall by 7 to 14%, but only the last row's ranges are apart. In one run on a shared machine, the clearing alone gained nothing on a backlog. There the last row took 14,460 without the cache, 12,650 with it, and 11,260 with these two; one share took 8,530.

**A record does not yet cost the same for any number of shares.** In a trace of 64, the members began up to a second apart, and the later ones read the log again until they had joined the first. That is much of so short a backlog.
Shares that are further apart than the cache reaches still read the log once each.
