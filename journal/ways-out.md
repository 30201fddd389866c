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

## MQTT

It is the slowest. The first guess was that its answers of 256 KiB make a replica decode each entry several times. A profile on a shared machine showed that reading takes only 8% of the replicas' time.
Most of the rest is replication: the session is checked and its position is advanced in one commit after another. That cost goes with time and not with records, and a cluster with writers makes those commits anyway.
At the edge, 14% went to searching for a free packet id, and 16% to growing the output buffer.
