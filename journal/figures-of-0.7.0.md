# The figures of 0.7.0

These are the raw runs behind [Performance](../docs/performance.md), on idle virtual machines of 32 cores. Each section was one machine, and each cell lists its runs in order. 0.6.0 is `9cc0fc74`. Every audit and every count of records passed.

**A starved host decides more than the code.** On the first machine, one build took 37 µs a write when the host withheld nothing, and up to 52 when it withheld six cores.
So a run is discarded if the steal time in `/proc/stat` averages over half a core, whatever its result. That rule was set after the first machine's runs, and applied to them too.
A discarded run is in brackets here. It was repeated where time allowed.

## Commands

`-harrowgate FILE` chooses the version. `-window 1` is a one-off client, and 16 a default one.

    bench/figures.py w1 w2 w3 everyday writes doors files python
    bin/peers run -peer nats8-always -workload W1 -window 4s -read-back=false    # and the other peers
    bin/harrowgate drill bench/scenarios/rare.toml                               # and bystanders.toml, steady, storm

    export TMPDIR=/dev/shm
    B="go test ./internal/lab/largefleet -run - -bench Peak -benchtime 1x -gateways 2500000"
    $B -rate 3000000 -length 7s -window 16
    $B -rate 700000 -window 16
    S="bin/swarm -harrowgate $PWD/bin/harrowgate"
    GOMAXPROCS=8 $S -meters -gateways 2000000 -edges 6 -workers 6 -rate 200000 -window 16
    $S -idle -edges 2 -warmup 5s -length 5s
    bin/harrowgate drill ten-million --warm --scale 0.1
    EXCHANGE=short bench/commands/run.sh                                         # and collect
    bench/packets/run.sh 28000 bin/harrowgate drill bench/packets/alarms.toml --warm --replicas 3 --edges 2
    A="$S -meters -edges 4 -workers 4 -archive s3 -store-delay 30ms"
    $A -gateways 1000000 -rate 200000 -disk-budget 2GiB -away 35s -length 47s
    $A -gateways 2000000 -rate 40000 -disk-budget 3GiB -away 80s -store-hangs 60s -length 160s
    go test ./test -run CMetersMonth -v; make -C clients/c sizes
    go test ./test -run - -bench 'WaysOut/(190|archived)' -benchtime 1x

## First machine: `78469861`

| one group | 0.6.0, window 16 | 0.6.0, window 1 | window 16 | window 1 |
|---|---|---|---|---|
| highest rate, thousands/s | 764, 724, 706 | 708, 614, 558 | 1,407, 1,501, 1,365 | (919), 1,644, 1,704 |
| µs a write on the apply lane then | 1.30, 1.37, 1.41 | 1.40, 1.62, 1.78 | 0.70, 0.66, 0.73 | (1.00), 0.60, 0.58 |
| worst second's p99 at 700,000/s, ms | 869, 940, 531 | | 85, 148, 67 | 99, 33, 40 |
| the same without the first two seconds | 869, 940, 531 | | 31, 33, 43 | 29, 33, 40 |
| worst second's p99 at 1,200,000/s | | | | (482), (114), 71 |

0.6.0 did not keep up with 700,000: it carried 651, 647 and 692 thousand.

| whole clusters | 0.6.0, window 16 | window 16 | window 1 |
|---|---|---|---|
| servers' µs a write at 200,000/s | 51.5, (64.4), (62.2) | 37.1, 36.7, 34.7 | (51.6), (44.9), 38.5 |
| of which the edges' | 24.1, (29.7), (29.1) | 17.7, 16.8, 16.4 | (27.1), (21.5), 18.5 |
| p99, ms | 21, (74), (35) | 21, 23, 20 | (34), (34), 24 |
| idle primary, % of a core | 7.40, 6.00, 6.40 | 2.20, 1.60 | |
| idle backup | 6.00, 5.05, 5.30 | 2.35, 1.75 | |
| idle edge | 4.10, 3.50, 3.40 | 1.50, 1.10 | |

| for 4 s | thousand writes/s | p99, ms |
|---|---|---|
| NATS with 8 streams, W1 | 92, 75, (77) | 56, 102, (79) |
| the same, W2 | 158, (116), 148 | 370, (492), 402 |
| RabbitMQ with 10 queues, W1 | 69, (56), (48) | 54, (87), (82) |
| the same, W2 | 105, (91), (82) | 427, (490), (633) |
| etcd, W1 | 35, (28), 33 | 173, (187), 211 |
| dragonboat with sessions and TLS, W1 | (94), (168), 242 | (35), (26), 13 |
| MQTT at QoS 1, W2 | 801, (549), 744 | 68, (114), 83 |
| MQTT at QoS 2, W2 | 586, (338), 497 | 90, (144), 101 |

Steal time was taken for each round of the next table, and six of its nine rounds were starved. So all of it was repeated on the second machine.

| discarded | `6ae5b46` | 0.6.0 | `78469861` | dragonboat |
|---|---|---|---|---|
| W1, thousands/s | 207, 123, 226 | 227, 177, 186 | 219, 244, 158 | 151, 249, 185 |
| W2 for 15 s | 572, 782, 902 | 718, 612, 570 | 729, 555, 492 | 256, 319, 256 |
| W3, p99 in ms | 25, 30, 47 | 19, 14, 518 | 40, 25, 85 | 20, 17, 151 |

In the first of those runs of W2, both 0.6.0 and the new code had periods of 5 s with 1,130,000 a second, and others with under 360,000. Five logs then ask 1.3 GiB/s or more of one virtual disk.

## Second machine: `54d7274b`

No run was starved.

| | `6ae5b46` | 0.6.0 | `54d7274b` | dragonboat |
|---|---|---|---|---|
| W1, thousands/s | 222, 231, 233 | 231, 240, 248 | 231, 236, 245 | 176, 232, 251 |
| its p99, ms | 19, 17, 17 | 14, 14, 13 | 15, 14, 13 | 21, 13, 12 |
| its servers' µs | 46.4, 45.1, 44.4 | 47.0, 44.5, 42.4 | 48.1, 46.2, 44.4 | 66.1, 57.9, 54.2 |
| W2 for 10 s, thousands/s | 792, 736, 769 | 963, 717, 736 | 742, 724, 791 | 246, 343, 361 |
| its p99, ms | 113, 126, 119 | 156, 135, 136 | 144, 135, 129 | 203, 170, 111 |
| its servers' µs | 9.8, 9.9, 9.5 | 11.9, 12.6, 12.1 | 12.0, 12.0, 11.5 | 58.6, 45.4, 44.5 |
| W3, p50 in ms | 5.5, 5.5, 5.5 | 8.0, 7.8, 8.1 | 8.1, 7.8, 8.5 | 5.9, 6.1, 6.2 |
| its p99 | 21, 26, 23 | 13, 13, 40 | 15, 13, 16 | 10, 10, 10 |
| its servers' µs | 57, 57, 57 | 45, 44, 44 | 45, 45, 46 | 84, 83, 85 |

| | 0.6.0 | `54d7274b` |
|---|---|---|
| `everyday`: p99; p99.9, ms | 127, 127, 127; 174, 174, 174 | 128, 128, 128; 186, 186, 186 |
| its worst 10 s; its slowest write | 128, 128, 128; 250, 252, 269 | 129, 130, 129; 345, 334, 341 |
| its edges'; replicas' µs a write | 105, 108, 105; 56, 59, 57 | 94, 95, 94; 48, 51, 47 |
| Go, W2 for 2 s with 16 B: thousands/s; p99 | 1,715, 1,814, 1,778; 47, 40, 38 | 1,531, 1,617, 1,571; 57, 45, 40 |
| with 256 B | 980, 1,012, 984; 52, 49, 48 | 989, 935, 889; 58, 60, 67 |
| on 100,000 topics | 926, 971, 835; 54, 54, 62 | 905, 847, 814; 71, 71, 74 |
| Go with 256 KiB, writes/s | 1,640, 1,466, 1,589 | 1,649, 1,535, 1,470 |
| Go, 300 that wait | 78,970, 81,286, 75,184 | 80,246, 77,468, 74,073 |
| Go, alone | 762, 830, 809 | 828, 792, 766 |
| HTTPS, 16 B | 124,834, 114,895, 112,213 | 122,769, 116,607, 117,626 |
| HTTPS, 200 kB | 1,723, 1,639, 1,490 | 1,847, 1,654, 1,666 |
| HTTPS, alone | 821, 715, 774 | 744, 746, 908 |
| QoS 1, 16 B | 129,318, 121,884, 122,483 | 123,558, 119,186, 132,595 |
| QoS 1, 200 kB | 1,724, 1,591, 1,664 | 1,551, 1,515, 1,557 |
| QoS 2, 16 B | 64,987, 62,970, 62,830 | 58,262, 62,818, 65,957 |
| QoS 2, 200 kB | 1,341, 1,196, 1,241 | 1,079, 1,067, 1,271 |
| QoS 2, alone | 430, 398, 409 | 440, 397, 468 |
| Python, one in flight | 584, 507, 588 | 554, 603, 559 |
| Python, pipelined | 9,144, 8,300, 8,885 | 9,165, 9,262, 8,964 |
| Python, 256 KiB | 730, 798, 705 | 702, 690, 609 |
| outbox, one line, ms | 30, 31, 30 | 31, 36, 32 |
| outbox, 10,000 | 1,164, 1,340, 1,154 | 1,200, 1,460, 1,205 |
| outbox, 300 of 200 kB | 726, 774, 681 | 817, 909, 746 |
| `publish`, one line | 24, 29, 31 | 27, 30, 28 |
| `publish`, 50,000 in order | 3,881, 4,440, 4,252 | 4,542, 4,650, 4,067 |
| `publish`, 2,000,000 in parallel | 3,880, 4,186, 3,864 | 4,346, 4,782, 4,300 |
| `publish`, 1,000 of 256 KiB | 1,404, 1,574, 1,382 | 1,536, 1,695, 1,496 |
| `consume`, one | 25, 24, 22 | 26, 32, 21 |
| `consume`, 50,000 | 94, 134, 88 | 145, 176, 167 |
| `consume`, 1,000 of 256 KiB | 315, 360, 355 | 474, 468, 398 |
| `consume`, 2,000,000 | 723, 760, 671 | 725, 822, 691 |
| with `--json` | 1,963, 2,118, 1,940 | 2,015, 2,323, 2,219 |
| with `--name` | 811, 1,005, 907 | 964, 991, 985 |
| in four shares | 1,121, 1,332, 1,256 | 1,309, 1,266, 1,340 |
| `curl`, one; 2,000,000 | 19, 28, 25; 2,060, 2,676, 2,437 | 27, 29, 24; 2,181, 2,414, 2,251 |

## Third machine: `063dc1aa`

| a command to 500,000 | by `Collect` | by the short exchange |
|---|---|---|
| from the send; from the commit, p99 in s | (12.3; 3.3) | 11.7; 4.3 |
| other writes' p99 in each group, ms | (252, 316) | 67, 84 |
| urgent commands' p99, ms | (486) | 389 |

- **Alarms:** a p99 of 496 ms, and 190 for the meters beside them.
- **`ten-million` at a tenth:** the edges took 57.7 µs a write, and the replicas 68.4. The slowest group's worst 10 s had a p99 of 397 ms, and the longest gap was 156 ms.
- **The consumer returns:** 5,536,692 archived records at 1,263,000 a second, for 1.34 times the stored bytes. Writes' p99 was 147 ms before and 499 meanwhile. One meter's five records took 0.36 MB each.
- **The store hangs for 60 s,** at 25,000 writes/s from 500,000 meters into budgets of 1 GiB. Recent records took at worst 38 ms, and an idle prefix 50, against 47 and 25 with a sound store. One meter's record took 0.55 MB.
  The return fetched 1.84 times its 215 MiB, at 878,000 records/s. **Writes waited 10 s.** The budget was probably too small for a minute without the store.

## Fourth machine: `b853a6e4`

| | 0.6.0 | `b853a6e4` |
|---|---|---|
| highest rate with window 1, thousands/s | | 1,712 |
| worst second's p99 at 1,200,000/s; without the first second, ms | | 62, 68; 21, 22 |
| servers' µs a write at 200,000/s; the window is 16 for 0.6.0, and 1 for the other | (59.9), 49.9, 51.2 | (38.3), 34.3, 34.9 |
| idle primary; backup; edge, % of a core | | 2.20; 1.95; 1.10 |
| `ten-million` at a tenth: edges'; replicas' µs | 69.0; 92.9 | 55.9; 67.5 |
| its slowest group's worst 10 s; commands' p99; longest gap, ms | 385; 18; 154 | 737; 101; 294 |
| `rare`: p50; p99; slowest, ms | | 87; 122; 143 |
| `bystanders`: the telemetry's p99 in each 10 s | | 49, 67, 49, 48, 58, 50, 49 |
| alarms' p99 | | 492, 291 |

The longer waits in `ten-million` are one run, and not traced. On the third machine, before the last fixes, commands' p99 was 55 ms.

| a command to 500,000 | by `Collect` | by the short exchange |
|---|---|---|
| from the send, p99 in s | 9.18, 9.04, 8.13 | 9.04, 7.86 |
| from the commit | 1.61, 2.26, 1.77 | 3.70, 2.16 |
| writes' p99 in group 0; in group 1, ms | 92, 65, 61; 39, 57, 48 | 106, 147; 73, 40 |
| urgent commands' p99 | 311, 348, 315 | 323, 343 |
| the edges' core-seconds, of 144 | 97, 96, 88 | 108, 85 |

The short exchange was no quicker than `Collect`. The edges' time hardly differs.

- **The consumer returns:** 4,964,857 records at 1,695,000 a second, for 1.34 times the stored bytes. Writes' p99 was 33 ms before and 44 meanwhile. One meter's five records took 0.72 MB each.
- **The store hangs for 60 s,** with budgets of 3 GiB. Recent records took at worst 76 ms and an idle prefix 43, against 51 and 69 with a sound store. The replicas made one request before the old readers came. The writes' p99 over the run was 17.5 ms.
  One meter's record took 1.22 MB. The return fetched 1.60 times its 468 MiB, at 1,021,000 records/s.
- **Ways out,** local and then archived, in thousand records/s: Go 4,792 and 1,454; 8 shares 5,123 and 1,330; 64 shares 2,503 and 1,250; `consume` 3,391 and 1,409; `--json` 1,164 and 906; HTTPS 909 and 597; Kafka 530 and 489; with eight members 1,147 and 801; the sink 424 and 402; MQTT 287 and 165.
- **`storm` at full scale overloaded the machine.** Its generator ran 11.5 s late at p99, and the servers took 98 µs a write. The live gateways' p99 in each 10 s was 29.4, 20.4, 11.0 and 1.2 s, then 130 to 147 ms, then 6.8 to 14.4 s for 40 s of the storm, and then 131 to 178 ms. It filled the table, and evicted 18,224 sessions.
- **`steady` was discarded,** with 0.75 cores withheld. Its generator ran 14 s late. The meters' p99 fell from 46 s to 5.4 over the first 70 s, was then 133 to 145 ms, and ended at 1.6 s.

## Fifth machine: is `steady`'s overload new?

Its first 50 s ran once with each version. Both runs were discarded, since the host withheld over three cores, and both generators ran 30 s late.
The meters' worst 10 s had a p99 of (39 s) with 0.6.0, and (31 s) with `b853a6e4`. So 0.6.0 is overloaded there too, but no valid run compares them.

## Not run

There was no time for a long peak, for 0.6.0 in `rare`, `bystanders` and the commands, or for three runs of the long drills and the archive.
