# The figures of version 0.3.0

These were published with that version, and taken on its last builds before `cd3fe51`. [Performance](../docs/performance.md) has the current figures.
Sync, encryption and deduplication were on. A cell lists every run. No audit found a write lost, doubled, reordered or falsely acknowledged.

## Separate machines

300,000 gateways make 150,000 writes/s with default settings, on links that alone take 115 ms at p99. Times are the p99 of the worst 10 s, in ms.

| case | p99 | target |
|---|---|---|
| `steady` | 133; in another run 135, after a first window of 1,212 | 160 |
| uneven rates, and one write in fifty of 1 to 4 kB | 133, 139, 139 | 132 |
| `storm`: the gateways outside the region that reconnects | 145 | |
| `bad-day`, without its cap on a backup: the same; commands | 299; 496 | 500 |
| the primary is killed | 137, 143 | 500 |
| the same, while two survivors' links are capped at 500 Mbit/s | 145 | 500 |
| the primary's link is capped at 400 Mbit/s | 139, 143 | 500 |
| its disk is capped at 12 MiB/s | 133, 152 | 500 |
| it gets a quarter of its processor time | 197, 199, 324 | 500 |
| a power cut to the primary; to the primary and a backup | 143; 242 | 500 |
| a power cut to all five replicas, for about 4 s | 7,602; no acknowledgement for 5.9 s | |
| two replicas return 45 s behind, beside a consumer that starts from the beginning | 145, 147; both were serving after 13 s, and after 19 s | 200 |
| one edge machine of twelve has 1 s of delay and 5% loss | 266 | 500 |

| in three sites 10 ms apart, where the usual p99 is 147 to 154 | p99 |
|---|---|
| a rolling upgrade from version 0.2.0 | 307, and 803 in a run whose audit was not completed |
| a site is cut off for 10 s, with the primary and a third of the edges | 631; 606 in that other run |
| the primary is cut off for 6 s | 319; 279 in that other run, for 10 s |
| all five replicas are killed, and three are started with `start --without` 7 s later | 9,175; no acknowledgement for 7.1 s |
| a replica copies itself to a new machine, and another's machine is replaced | 147. The replacement served after 19 s. The move took 90 s, and ended 20 s after the load. |

| more than the usual load | result |
|---|---|
| 300,000; 450,000; 600,000; 750,000 writes/s are offered, for 10 s each | A p99 of 139, 137 ms; 174, 174; 455, 328; 1,245, 3,670 |
| two replicas are down | 450,000 writes/s at a p99 of 190 ms; 677,000 carried of 750,000 |
| meters offer 1,200,000 writes/s for 20 s | About 870,000 are carried. The p99 of steady telemetry goes from 90 ms to 244, and that of 25,000 commands a second from 137 to 270. |
| they offer 900,000 for 8 s, without and with a backup frozen | 743,000 and 675,000 are carried, so 91% |
| 1,000,000 gateways offer 500,000 writes/s, and the primary is killed | 499,000 are carried, but with a p99 of 0.7 to 6.3 s. Commands' is 248 ms. |
| 1, 2 and 4 [groups](../docs/reference/groups.md), on 5, 10 and 20 replica machines of 2 cores | They carry 127,000, 267,000 and 533,000 writes/s in an overload. |
| four groups are spread from five machines over twenty, under load | The p99 goes from 139 ms to 186 at most. |
| one of three sites is lost, with four groups | The p99 is 283 ms before, 381 then, and 287 after. |
| the same with eight groups, on 60 machines of one core, and only 15,000 gateways | 737 ms before, while the load machines ran late; 1,343 then; 434 and 217 after. |

## One machine

W1 has 2,000 clients with one 256-byte write in flight, and W2 has 16 in flight. W3 offers 150,000 writes a second from 10,000 clients.
The first table's rows ran in turn. The machine's host withheld processors in the first round, so compare the builds by the other two.

| beside the peers | W1: thousand writes/s | W2: thousand writes/s | W2: servers' CPU, s a million | W3: p99, ms |
|---|---|---|---|---|
| **Harrowgate**, at `460ed8f` | 219, 316, 323 | 1,038, 1,194, 1,222 | 12.9, 11.8, 11.6 | 9.1, 6.1, 6.3 |
| version 0.2.0 | 291, 310, 326 | 1,063, 1,224, 1,274 | 12.9, 11.8, 11.3 | 12.0, 5.9, 5.9 |
| the first working version, `6ae5b46` | 216, 220, 241 | 1,101, 1,235, 1,330 | 10.2, 9.6, 9.3 | 25.1, 20.4, 23.4 |
| dragonboat, with its clients behind mutual TLS and no deduplication | 148, 244, 247 | 241, 329, 361 | 58, 47, 44 | 13.0, 9.5, 9.3 |

| MQTT beside other brokers, on five synced nodes | W1: thousand writes/s | W2: thousand writes/s |
|---|---|---|
| **Harrowgate**, QoS 1, at `460ed8f` | 232, 240, 262 | 828, 849, 881 |
| **Harrowgate**, QoS 2 | 129, 128, 135 | 619, 628, 635 |
| NATS JetStream, 8 streams, by its own protocol | 67, 90, 87 | 126, 155, 166 |
| RabbitMQ, 10 quorum queues, QoS 1 | 52, 71, 71 | 83, 112, 111 |

The rows of NATS and RabbitMQ are from an earlier sitting, in which Harrowgate's medians were within 4% of these, but for 6% lower in W1 at QoS 2. QoS 2 has 72-75% of QoS 1's rate in W2, and had 69% in one run of that sitting.

With 100,000 clients on loopback, each writing every 2 s, [MQTT's p99](mqtt.md#a-hundred-thousand-clients) is 8.8, 6.9, 6.9 ms, and the TLS door's 12.6, 7.5, 6.7.

| other ways in, at `460ed8f` | figure |
|---|---|
| HTTPS, 16 bytes on 500 connections | 118, 113, 99 thousand writes/s |
| HTTPS: 256 KiB on 16 connections; one client | 1,591, 1,529, 1,531; 791, 726, 757 writes/s |
| Go, 16 bytes, otherwise as W2 | 1,970, 1,969, 1,984 thousand writes/s |
| Go: 256 KiB from 16 clients; one client with one in flight | 1,854, 1,725, 1,604; 926, 765, 848 writes/s |
| one Python client, by medians of three: with one in flight; with 16; 256 KiB | 630, 530, 598; 10,011, 9,171, 10,205; 849, 890, 905 writes/s |
| `publish`: one line; 50,000 in order | 20, 26, 22 ms; 3.8, 4.4, 4.0 s |
| `publish`: 2,000,000 with `--parallel 256`; 1,000 of 256 KiB | 3.9, 4.5, 4.4 s; 1.3, 1.5, 1.4 s |
| `consume`: 2,000,000 records; the same in four shares | 0.9, 0.8, 0.9 s; 1.6, 1.8, 1.7 s |
| `consume`: one record among them; 1,000 of 256 KiB | 16, 17, 16 ms; 349, 425, 410 ms |
| `consume --follow`, until its first record, by medians of 40: on an idle cluster; beside a `publish` that streams | 17, 16, 16 ms; 25, 26, 25 ms |
| over HTTPS, with `curl`: 2,000,000 records; one among them | 2.2, 2.3, 2.2 s; 28, 24, 23 ms |

The journal has these sittings in full: [the builds and the other ways in](one-machine.md#three-versions), and [MQTT](mqtt.md#speed).

## Misses

| target | measured | cause |
|---|---|---|
| `steady` within 160 ms in every window | The first window had about 1 s in two of ten runs with edges of 4 cores, and 4.8 s in a run on version 0.2.0 before its upgrade. | The edges and load machines were over 80% busy with the fleet's first handshakes, which ran up to 28 s late. |
| Uneven traffic within 15% of its links | 16-21% above them | An even fleet has the same 18 ms. On one machine it is 5% above. |
| 750,000 writes/s at p99 <= 250 ms | 450,000 | The replicas' machines are 75% busy, and the one goroutine that [applies the log](edges-send-copies.md) is 71-96% busy. |
| 1,000,000 gateways at 500,000 writes/s, with p99 <= 250 ms | 0.7-6.3 s | That rate is the limit when nearly every write brings a registration. With ten of the 22 edge machines halved to 4 cores, [writes queued from about 380,000/s](whole-fleets.md#a-million-gateways). |
| In an overload, telemetry within 100 ms of its usual p99, and commands within 25% | 154 ms more; 97% more | Every write passes the primary's pipeline, which is longer when it is full, and waits through each trial of another primary. [A shorter pipeline cost rate](one-controller.md). |
| A consumer keeps up in an overload | It fell 21-32 s behind at 500,000 writes/s and more. | Reading yields to writes. Once behind, the audit's reader made only 130,000-200,000 records/s on an idle cluster, which is not traced. |
| The simulator of speed's three properties hold in 99% of seeds | 88-90% of 480 | [Replicas that return slowly beside a surge, and commands' wait in one](speed-simulator.md). |
| 40,000 writes/s for an edge machine of 4 cores | 30,000. Offered 40,000, it carried 23,000. | Two packets a write, and [gateways that dial when their datagrams are dropped](edge-cost.md). A rule against that has run only on one machine. |
| On six such machines, newcomers served within 3 s beside devices that loop; all writing within 15 s of a power cut's end | 16 s, though 2.8 s on ten; 19 s | An edge makes [about 1,000 first contacts a second](first-contacts.md). |
| 2 and 4 groups at 1.8 and 3.4 times one group's rate, within 250 ms | No such step for two; 2.7 times for four | The p99 is that of the slowest group, and [each group adds packets](groups.md). |
| Four groups on five machines at 95% of one group's rate, within 250 ms | 55%, though both carry 640,000/s | Four sent three times the packets. They now [divide their pace](groups.md#a-pace-for-shared-machines), which on one machine carried a third more in an overload, but still well under one group's rate within 250 ms. Separate machines have not been measured since. |
| W1 at twice dragonboat's best behind TLS | 0.89, 1.28, 1.31 times | With the load on the same machine, that rate [would take 35 of its 32 cores](one-machine.md#three-versions). |
| W2 at 1.3 times the first working version's best, which is 1,730,000/s | 0.78, 0.90, 0.92 times that best | Servers and load keep 26-28 cores busy, and five logs are near the one disk's limit. |
| W2 at 8 s of CPU a million | 1.5-1.6 times that, and a quarter more than the first working version | Each write is encrypted for five links, and stored and applied five times. No part stands out but system calls. |
| W3's p99 at half of dragonboat's best | 0.98, 0.66, 0.68 times it | Not traced. The median is 3.4-4.5 ms, of which a sync is about 0.6. |

Not measured on separate machines with 0.3.0 or later: lossy real links, `bad-day` with its cap, `vanishing`, `crowded`, drawn scenarios, listeners, MQTT,
the highest rate of eight groups, more than 60 machines with several groups, and more than a million gateways. The journal has [what version 0.2.0 did](figures-of-0.2.0.md) in several of those.

## Method

**Separate machines** were virtual: five replicas of 8 cores with a [witness](../docs/reference/drill.md#witnesses) each, an observer, ten edge machines of 4 cores, and eight load machines of 6.
`bad-day`, the slow edge, the better `steady`, the last run of each slow primary and the loads above 150,000 writes/s had twelve edge machines of 8 cores and twelve for load. The million had 22 and 25. The three sites had twelve edge machines and ten for load, all of 4 cores.
Their network was tunnelled through their own cores, with a 3 ms round trip, and their processors differed by up to a factor of two. Caps and power cuts were real, and applied from outside.
Times are the ready latencies of the `meters` or `live` group, and include the drill's own lateness.

[Across machines](../docs/reference/drill.md#across-machines) has the commands. The runs were made on the last few builds of 0.3.0, and [the journal](whole-fleets.md) gives each one's commit and scenario.

**One machine** was a 32-core AMD EPYC virtual machine with Linux and Go 1.26. The replicas, edges and load shared its cores and one disk. Speed varies by a third
between sittings, so builds and peers were run alternately. Read the peers' rows with [their settings and caveats](../bench/peers/README.md#caveats).

    go build -o harrowgate ./cmd/harrowgate
    go build -C bench/peers -o ../../peers .
    ./peers run -peer harrowgate -harrowgate ./harrowgate -workload W1 -window 5s -read-back=false
    bench/ways/run.sh

The journal has [each sitting with its commit](one-machine.md).
