# The figures of version 0.2.0

This is what `8c068cd` and the builds just before it measured. Its row for a slow primary was taken with 15,000 gateways, and [did not hold for a whole fleet](whole-fleets.md#before).
[Performance](../docs/performance.md) has the current figures.

## Separate machines

300,000 gateways make 150,000 writes/s, on links that take 115 ms at p99. Times are the p99 of the worst 10 s, in ms.

| case | p99 | target |
|---|---|---|
| `steady` | 143, 143, 150 | 160 |
| one edge machine of ten with 1 s of delay and 5% loss; or dead | 283, 287, 283; 291, 287, 283 | 500 |
| two of them so; or dead | 315, 303, 303; 389, 332, 332 | 1,000 |
| real 80 ms links that lose 2% of the gateways' packets | 283, 274, 291 | 350 |
| a power cut to the primary; to it and a backup | 231, 233, 258; 225, 221, 270 | 500 |
| the primary and a backup cut off | 295, 340, 274 | 500 |
| the primary's network, disk or processor cut to a third | [696 at worst](faults-at-peak.md); replaced in 0.2-0.9 s | 1,000; 2 s |
| a power cut to all five, for 3-5 s | 7,274, 8,913, 9,175; no acknowledgement for 5.0-5.4 s | |
| three sites 10-20 ms apart; with the primary's site lost | 197; 680 | 1,000 |
| a replica's machine replaced by an empty one | 178; it was normal 12 s after it started | |
| a rolling upgrade from `0f406fd`, at 0.4 of the fleet | 246 for the replicas; 950 for the edges | |
| `holders`: others keep every slot | 190 | 250 |
| `vanishing`: between the waves, while vanished clients hold the slots | 178 | 250 |
| `backlog`, while it drains: commands; light gateways | 242, from 190; 170, from 139 | within 25%; within twice |
| `bad-day`: live gateways; commands | 348; 360 | 1,000; 500 |
| 1,000,000 gateways at 167,000 writes/s; as the primary is killed | 203; 150 | 250; 1,000 |
| 300,000 listening gateways, and 1,000 commands/s | 156; commands reach their listeners 6 ms after the log | |
| 1,000 machines, `steady` | 1,966 in the first window, and then 137-176 | 250 |
| 1,000 machines, `storm` with the primary killed: live gateways; a first acknowledgement | 172; 446 | 2,000 for the latter |

## One machine

| beside the peers | W1: thousand writes/s | W2: thousand writes/s | W3: p99, ms |
|---|---|---|---|
| **Harrowgate** | 185, 220, 259 | 913, 1,094, 1,127 | 10.5, 15.2, 14.6 |
| the release before, `0f406fd` | 150, 187, 225 | 995, 1,137, 1,155 | 21.3, 18.0, 14.6 |
| the first working version, `6ae5b46` | 281, 204, 229 | 839, 1,094, 1,041 | 18.7, 13.6, 16.8 |
| dragonboat, with no client network or deduplication | 243, 326, 331 | 321, 352, 364 | 7.7, 8.7, 4.7 |
| dragonboat, with its clients behind mutual TLS | 165, 192, 211 | 312, 309, 343 | 15.1, 69, 13.7 |
| NATS JetStream, 8 streams, synced | 65, 65, 86 | not run | not run |

W1 has 2,000 clients with one 256-byte write in flight, and W2 has 16 in flight. W3 offers 150,000 a second from 10,000 clients.
The first four rows ran in turn, with Harrowgate at `fd22cad`. The last two are from an earlier sitting.

| other ways in | figure |
|---|---|
| HTTPS, 16 bytes, 500 connections | 107, 113, 136 thousand writes/s |
| 256 KiB writes, 16 Go clients with two in flight | 1,829, 2,477, 2,139 writes/s |
| one Go client with one in flight; one Python client with 16 | 745, 982, 822; 9,752, 10,172, 9,755 writes/s |
| `publish`: 50,000 lines in order; 2,000,000 with `--parallel 256` | 3.9, 4.0, 3.9 s; 4.1, 4.2, 3.8 s |
| `consume`: 2,000,000 records; one record among them | 0.67, 0.57, 0.65 s; 15, 19, 18 ms |
| the same over HTTPS, with `curl` | 2.0, 2.2, 2.0 s; 27, 27, 24 ms |
| five replicas alone, with 600,000 writes/s from 1,000,000 credentials and the logs in memory | p99 of 5.4, 4.4, 6.8 ms |
| `herd` at 0.05 of the fleet, on slow disks: commands; light gateways | p99 of 258, 240, 260; 262, 248, 274 ms |
| 1,000 narrow consumers, paused for 30 s at 150,000 writes/s | all caught up in 5.5, 4.7, 4.9 s |
| 100,000 listening gateways, and 1,000 commands/s | p99 of 23, 25, 246 ms from the log to the listener |
| an idle listener | 9 MB a month |
| the log, for a 256-byte write with its registration | 333, 332, 333 bytes |
| the network, for an 8-byte reading every five minutes | 432 bytes over IPv4 |

## Misses

| target | measured | cause |
|---|---|---|
| 1,000,000 gateways at 500,000 writes/s | 377,000/s. All 40 million writes were acknowledged, with a p99 of 68 s; commands' was 319 ms. The audit was incomplete, as two replicas were not read to the end. | [One goroutine applies the log](at-full-scale.md#a-million-gateways). Other machines gave about 230,000/s. Applying has since become [two fifths cheaper](apply-loop.md), and this was not run again. The rate was not measured for fewer edge machines. |
| 1,000 machines: 250 ms in every window of `steady` | 1,966 ms in the first | A small share of writes waited for seconds from the ramp until 36 s. [Not traced](at-full-scale.md#a-thousand-machines). |
| 600,000 writes/s at p99 <= 50 ms on separate machines | 400,000/s at 53, 56, 43 ms; 600,000/s is carried at 737, 88, 240 ms. Not audited. | [Single bad seconds](spreading-entries.md), not traced. The slowest machine's network allows about 800,000. |
| The fault targets at 400,000 writes/s | Gaps and light gateways meet them. Bulk traffic has a p99 of 0.3-10 s, and one healthy backup trailed by 2.5 s. | [Bulk waited for a returning replica, and a slow machine was elected](faults-at-peak.md). |
| In a backlog: commands' p99 within 25%, and 95% of the peak rate | Commands are 21-27% higher on separate machines, and 28-35% at scale 0.1. One window had 438 ms, as the uploaders dialled. Backlogs get 87% of the rate that a longer pipeline gives them. On slow disks their mean is 94-96% of their best. | [A shorter pipeline costs rate](fair-queues.md#slack-against-rate), and no setting met both. |
| `herd`: others do not wait | Commands' p99 is 54-67% higher, and light gateways' a little over twice. It was not run on separate machines. | [The first of a herd pass as light](herds.md). |
| `failover`: a surge to 1,000,000 writes/s | The audit passes with nothing pending, but p99 is 91 s. | Ten edge machines were full at about 350,000 a second, so the backlog took 90 s to clear. |
| Six edge machines carry the fleet with one lost | Gateways waited up to 57 s. One such machine does carry 40,000 writes/s. | [300,000 first handshakes in 20 s](at-full-scale.md#six-edge-machines) are too many for six. |
| `storm`: the live group within 25% | 172 ms against 133-137 before, which is 26-29% | The load rises to 256,000 writes/s while one replica is dead. |
| 2.05 messages a write | 2.16 | A gateway's greeting, ticket and first registration are shared among only 55 writes. [Without them it is 2.00-2.02](yielding.md). |
| `vanishing`: p99 <= 250 ms | 819-2,916 ms while 70,000 clients shake hands in 5 s | [The load machines ran late](at-full-scale.md#backlogs-vanishing-clients-and-a-crowded-table-again), by up to 7 s. The edges' own share is not known. |
| `crowded`: p99 <= 1.5 s | 1.31, 1.34, 1.34 s at scale 0.03. At 0.3 on separate machines, 10.2 s after the ramp and 1.6 s at the end. It was not run at scale 1. | [Two load machines ran 12 s late](at-full-scale.md#backlogs-vanishing-clients-and-a-crowded-table-again). The quickest had 1.36-1.52 s. |
| W1 at twice the best peer | 0.68-0.78 times dragonboat | [Socket calls alone](write-path.md#with-datagrams) take two thirds of what twice would allow. dragonboat makes none. |
| W1 at 20 s of CPU a million | 43, 44, 39 s | The same. |
| W2 at four times the best peer | 2.8-3.1 times, and 2-8% below `0f406fd` | [Busy clients start on datagrams](slower-than-the-release.md), and then shake hands again. |
| W3's p99 below dragonboat's | 1.4-3.1 times it. The median is the lower. | A write makes four more hops between processes. |
| 1,000,000 writes/s through `drill peak`, at p99 <= 50 ms | 1,015,000/s at 967 ms; 801,000/s at 24 ms with the logs in memory | [The machine's processors](drill-speed.md): a write costs 38 µs in all. |
| A consumer catches up at 2,500,000 records/s, with writers' p99 within 25% | 2.48, 2.25, 2.34 million; writers' p99 rises from 6-7 ms to 13-20 | [It shares its process with the load, and one disk with five logs](read-side.md). |
| 1,000 narrow consumers caught up in 15 s on separate machines | 15.3 s, and writers' p99 reached 266 ms, with the drill itself late | [Each backup decodes the whole stretch](read-side.md). |
| A replica takes at most 1 GiB | 1,494 MiB, and two view changes, just after `listening` ended | [Lists of 300,000 positions](at-full-scale.md#listeners). They now come in pages, and take 415 MiB on one machine. `listening` was not run again. |
| 2 KiB of an edge's memory for a gateway | 1.3 KiB live, and 3.8 KiB resident | The garbage collector's allowance. |

## Method

**Separate machines** were virtual: five replicas of 8 cores with a 6 GiB disk budget and a [witness](../docs/reference/drill.md#witnesses) each, an observer, ten edge machines
of 4 cores, and eight load machines of 6. Their network was tunnelled through their own cores, with a 2 ms round trip, and their processors differed by up to a factor of two.
[Across machines](../docs/reference/drill.md#across-machines) has the commands. Faults were real, and applied from outside. Times are the ready latencies of the `meters` or `live` group, and include the drill's own lateness.

| rows | commit | differences |
|---|---|---|
| `steady`, edge machines, loss, power cuts, partitions | `3a79cfd` | Three clusters ran at once, on different machines. |
| a slow primary; 400,000 and 600,000 writes/s | `7fea28b` with `6fbaac2` | 15,000 gateways on TLS, and three edge machines. |
| `holders`, `narrow` | `4570565` | |
| sites, replacement, upgrade, `failover`, 1,000,000 gateways at 167,000/s | `e682325` | The first three ran across three sites. The million had 16 edge machines of 8 cores, and 25 for load. |
| `backlog`, `vanishing`, `crowded` | `fd22cad` | One run each, with seven load machines of 4 cores, a 4 ms round trip and a 20 GiB budget. This `backlog` has no audit. [One with a longer pipeline](at-full-scale.md#backlogs-vanishing-clients-and-a-crowded-table-again) passed. |
| `million`, `listening` | `a360809` | Those machines too, with three edges on each for `listening`. |
| `bad-day` | `6dc2407` | Edge machines had 8 cores. [Four earlier runs](at-full-scale.md#the-bad-days-audit) had 311-369 ms and incomplete audits. |
| 1,000 machines | `a360809` | 24 edge machines, and 970 of one core with 309 gateways each. |

**One machine** was a 32-core AMD EPYC virtual machine with Linux and Go 1.26. The replicas, edges and load shared its cores and one disk. Speed varies by a third
between sittings, so builds and peers were run alternately. Read the peers' rows with [their settings and caveats](../bench/peers/README.md#caveats).

    go build -o harrowgate ./cmd/harrowgate
    go build -C bench/peers -o ../../peers .
    ./peers run -peer harrowgate -harrowgate ./harrowgate -workload W1 -window 5s -read-back=false
    bench/ways/run.sh
    TMPDIR=/dev/shm go test ./internal/replica/replicaserver -run - -bench Million/visits=600000 -benchtime 1x
    ./harrowgate drill bench/readers/narrow.toml --edges 4

The journal has each sitting with its commit: [the peers](against-peers.md#three-versions-in-one-sitting), [the other ways in](other-ways-in.md#a-gap-in-the-script),
[readers](read-side.md), [log bytes](log-bytes.md) and [transports](transports.md). It also has [the first release's figures](released-figures.md),
and those of the first working version, `6ae5b46`.
