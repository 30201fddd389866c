# What the fixes of 0.4.0 cost

`cd3fe51` (0.3.0) and the fixed code ran alternately, three times each, on one 32-core AMD EPYC virtual machine that ran nothing else.
The cluster and the drill shared it. Each cell lists every run, in order. Every audit passed.

## The everyday load

90,000 gateways make 45,000 writes/s on links that alone take 115 ms at p99. The fixed code was `b97f8fc`.

    sed 's/^duration = .*/duration = 45/; s/^warmup = .*/warmup = 25/' scenarios/steady.toml > s.toml
    harrowgate drill s.toml --scale 0.3

| | 0.3.0 | fixed |
|---|---|---|
| meters, p50 in ms | 88, 87, 87 | 91, 90, 90 |
| meters, p99 in ms | 124, 122, 122 | **211, 209, 209** |
| controls, p99 in ms | 166, 164, 164 | **219, 217, 217** |
| messages a write | 2.41 in each | 2.61 in each |
| CPU seconds, with the drill's | 944, 955, 940 | 1,003, 970, 966 |

The p99 has gained about one round trip of the links. That is what the fix for [new writes that were dropped](bugs/new-writes-dropped-as-unknown.md)
predicts, since a write after a pause of 4 s now asks first. The fixes were not timed one by one. `steady` no longer meets its target of 160 ms.

The same at `a280c8f7`, near the end of the fixes:

| | 0.3.0 | fixed |
|---|---|---|
| meters, p50 in ms | 87, 87, 87 | 90, 90, 90 |
| meters, p99 in ms | 122, 122, 122 | **209, 209, 209** |
| controls, p99 in ms | 164, 164, 162 | **219, 217, 217** |
| CPU seconds, with the drill's | 960, 943, 925 | 969, 951, 947 |

## A few busy gateways

900 gateways make 300,000 writes/s on ideal links. The fixed code was `91ac964`.

    harrowgate drill peak --scale 0.3

| | 0.3.0 | fixed |
|---|---|---|
| p50 in ms | 7.8, 7.2, 8.8 | 8.1, 7.2, 7.2 |
| p99 in ms | 512, 467, 1,840 | 1,260, 252, 438 |
| CPU seconds, with the drill's | 436, 432, 438 | 440, 437, 432 |

No difference shows. The drill itself ran 33 to 54 ms late at p99, so that row says little.

The same at `95a9bba`, which also checks [deadlines at the commit](bugs/write-commits-after-deadline.md). This load has none, so it pays only for the check.

| | 0.3.0 | fixed |
|---|---|---|
| p50 in ms | 10, 6.9, 7.2 | 8.1, 7.7, 7.4 |
| p99 in ms | 778, 85, 614 | 516, 344, 639 |
| CPU seconds, with the drill's | 445, 407, 416 | 433, 427, 425 |

## Not measured

MQTT, where a subscriber now needs one more commit for each batch, and a reconnection after a dead link 5 to 13 more; HTTPS reads, each of which now goes to a replica; writes with deadlines; outboxes; full disks; and anything on separate machines.
