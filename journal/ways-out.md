# The speed of each way out

## The problem

Only the Go client's reading had been timed. `go test ./test -run '^$' -bench WaysOut -benchtime 1x` now has one reader of each kind read a backlog, from three replicas and one edge with `GOMAXPROCS=4`.

## Figures

This is one run on 32 cores, with the code of `a50b29a4`. Each cell is thousands of records a second, and then the edge's and the replicas' processor time for a record in µs. Every count was right.

| reader | 16 bytes | 190 bytes | 20,000 bytes |
|---|---|---|---|
| Go client | 6,387; 0.20, 0.34 | 3,718; 0.52, 0.68 | 47; 43, 44 |
| `consume` into a pipe | 4,494; 0.20, 0.35 | 1,873; 0.56, 0.73 | 32; 43, 45 |
| `consume --json` into a pipe | 1,182; 0.26, 0.39 | 671; 0.64, 0.86 | 14; 44, 49 |
| HTTPS | 1,457; 0.69, 0.35 | 858; 1.3, 0.83 | 20; 61, 45 |
| MQTT at QoS 1, persistent | 215; 3.9, 8.6 | 160; 4.8, 11 | not recorded |

## The pipe

`consume` wrote 256 KiB at a time into a pipe of 64 KiB, so making lines and reading them took turns. On Linux it now enlarges the pipe to 512 KiB, unless it moves a position or is a gateway.
Alternated on 32 cores, in thousands of records of 190 bytes a second. The second commit also has two changes to the replicas, whose part the Go client's row shows.

| | before, as in `51389036` | after, as in `6d1eb92a` |
|---|---|---|
| `consume` | 1,983; 2,102; 2,022 | 3,180; 2,910; 2,926 |
| `consume --json` | 632; 640; 681 | 1,213; 1,320; 1,225 |
| Go client | 3,361; 3,574; 3,807 | 3,732; 3,846; 3,857 |

## MQTT

It is the slowest. The first guess was that its answers of 256 KiB make a replica decode each entry several times. A profile on a shared machine showed that reading takes only 8% of the replicas' time.
Most of the rest is replication: the session is checked and its position is advanced in one commit after another. That cost goes with time and not with records, and a cluster with writers makes those commits anyway.
At the edge, 14% went to searching for a free packet id, and 16% to growing the output buffer.

Three changes followed, in `7c880fca`. Each row adds one, and is a single run on three cores of a shared machine.

| | thousand records/s | edge, µs | replicas, µs |
|---|---|---|---|
| before | 114 | 4.5 | 10.0 |
| a consumer's recent packet ids are a bit set | 136 | 4.0 | 9.3 |
| the output buffer grows eightfold at a time | 135 | 3.5 | 8.7 |
| a consumer that took a large answer within 50 ms gets 1 MiB next | 196 | 2.7 | 5.7 |

So the size of an answer did matter, though not for the reason first guessed: each answer waits for a commit that checks the session. Slow subscribers keep the small answers, which bounds what they hold of the edge's memory.
Reading, checking and sending still take turns. Reading ahead would overlap them, and was not built.

### Moving the position less often

The replicas' share stayed at twice the edge's, since the position moved as fast as commits came: a check of the session, then an advance, and again. Each answer's own check also waited behind one of those.
A consumer whose answers are large now moves its position every 20 ms. These are alternating runs on a busy machine, so the times say more than the rates.

| | thousand records/s | edge, µs | replicas, µs |
|---|---|---|---|
| before | 184, 184, 157 | 3.7, 4.2, 4.4 | 8.0, 9.5, 9.9 |
| `dc17b3d4` | 268, 163, 248 | 2.9, 3.7, 3.1 | 3.3, 5.0, 3.7 |

The price is that a connection which fails in a backlog is sent up to 20 ms more of it again. A goodbye, a gateway, a shared subscription and QoS 2 do not wait.
What is left is the window: a client that gives no Receive Maximum gets 256 messages a round trip, and the edge makes them on one core.

## From the archive

The aim is 60% of each way's rate from local disks. `-bench 'WaysOut/(190|archived)'` reads 3,000,000 records of 190 bytes from SeaweedFS, with 30 ms added to each request.
This is one run of `46b9c204`, while other work kept every core busy and grew during it. Kafka's and the sink's times include their starts, which flatters the longer run from the archive. **An idle machine has not confirmed it.**

| thousand records/s | disks | archive | share | bytes fetched for a record |
|---|---|---|---|---|
| Go client | 1,551 | 411 | **26%** | 393 |
| `consume` | 1,431 | 381 | **27%** | 384 |
| eight shares | 1,365 | 465 | **34%** | 211 |
| HTTPS | 576 | 310 | **54%** | 212 |
| Kafka, one member; eight | 340; 605 | 256; 383 | 75%; 63% | 215 |
| the sink | 257 | 235 | 91% | 215 |
| MQTT | 185 | 135 | 73% | 181 |

The Go client and `consume` had the backups fetch most of the archive twice. Each stripe has [since](archive.md#measurements) been read at one backup.

## Against 0.4.0

`bench/ways/run.sh files` ran three times for `c38d5cd4` and for `d6833629`, in turn on 32 cores. Two rows had become slower.

| ms | 0.4.0 | `d6833629` | likely cause |
|---|---|---|---|
| `consume --json` of 2,000,000 records into a file | 1,722; 1,380; 1,454 | 1,903; 1,814; 1,710 | Each line now also has a view, a group and a cursor, and is a quarter longer. |
| `consume` of one record | 23, 17, 15 | 26, 22, 22 | The program has more libraries to initialise. None takes much over 1 ms. |
