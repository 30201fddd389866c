# Whole fleets on version 0.3.0

Rules that had been tuned on a few busy gateways failed with 300,000, so each redesign was run again with the whole fleet, default settings and real faults.
[The figures of 0.3.0](figures-of-0.3.0.md#method) describe the machines. *Small* below means ten edge machines of 4 cores, and *large* twelve of 8.

Unless a scenario is named, the fleet is `steady`'s with `skew = 4` on its meters, and one consumer of them. Every audit below passed, unless its run says otherwise. Times are the meters' p99 in ms, for each 10 s from 30 s.

## Before

| run at `8c068cd`, small | result |
|---|---|
| the primary's link capped at 400 Mbit/s from 46 to 66 s | 174, 6,029, 11,665, 9,044, 2,228 |
| `skew = 100`, and payloads of `[[90, 100, 320], [8, 321, 1000], [2, 1001, 4000]]` | 369, 360, 356 |
| `skew = 10`, and surges to 2, 3, 4 and 5 times the rate for 10 s each | about 290,000 writes/s carried, and a p99 of 51 s. The edges were saturated by the ramp, so this understates the replicas. |

## After

| run | commit, edges | result |
|---|---|---|
| those uneven payloads | `5068d90`, small | 133, 131, 133 |
| the same, twice | `4327c0c`, small | 137, 139, 139 and 137, 135, 139 |
| two backups killed from 30 to 75 s, and a new consumer at 75 s | `5068d90`, small | 133, 133, 133, 135, 139, 145, 135, 133, 133, 133. They were normal at 85 and 88 s. |
| the same | `4327c0c`, small | 991, 135, 135, 135, 141, 147, 139, 135, 135, 135. They were normal at 88 and 94 s. |
| the primary's link at 400 Mbit/s from 52 to 67 s; killed at 70; a quarter of its processor from 110 to 125; its disk at 12 MiB/s from 151 | `80d7595`, small | 133, 135, 139, 137, 133, 137, 135, 133, 197, 133, 133, 133, 133. The thin link just kept up. The slow processor and disk each lost the role within a second or so. |
| two backups' links at 500 Mbit/s from 35 to 70 s; the primary killed at 50; a quarter of its processor from 80 to 90 | `33f983e`, small | 133, 133, 143, 145, 141, 199, 131. A capped backup was elected and stayed, since no write queued for it. |
| the link from 35 to 50 s, the disk from 60 to 70, the processor from 80 to 90, and a kill at 100 | `26ec1e5`, large | 141, 143, 135, 152, 217, 324, 154, 143, 137. One backup's machine was lost at 37 s, unplanned, and was not audited. The slow processor then led for 8 s. |
| power cuts to the primary at 40 s, to the primary and a backup at 62, and to all five at 90 | `527af7c`, small | 225, 143, 141, 242, 137, 5,964, 7,602, 139. The primary changed five times in the 2 s after the cold start. |
| `steady` | `4327c0c`, small | 1,212, and then 133-135 |
| `storm` | `4327c0c`, small | The live group had 131-145. The region's first acknowledgement had a p99 of 512. |
| `bad-day`, whose cap was not applied | `4327c0c`, large | The live group had 131-299, and commands 176-496. |
| the surges to 2, 3, 4 and 5 times | `4327c0c`, large | 139, 174, 455, 1,245, with 739,000 writes/s carried at the end |
| a surge to 8 times from 40 to 60 s, beside 300 gateways of telemetry and 25,000 commands a second | `4327c0c`, large | Telemetry: 90, 233, 244, 215, 170, 94, 106. Commands: 137, 248, 250, 270, 270, 135, 135. The six 5 s spans of the backlog carried 727,000 to 1,034,000 writes/s. There were five trials, and two backups fell 10 and 24 s behind. |
| the surges to 2, 3, 4 and 5 times | `3cbdfa0`, large | 137, 174, 328, 3,670. Two trials fell in the last step. |
| two surges to 6 times, for 8 s each, the second with a backup frozen | `3cbdfa0`, large | Their first two 5 s spans carried 787,000 and 700,000, and then 636,000 and 713,000. |
| `steady` | `3cbdfa0`, large | 130-133 |

## Three sites, and an operator's day

The replicas stood in sites of two, two and one, 10 ms apart, each with four edge machines of 4 cores. The cluster began on version 0.2.0.

| run | what happened | the meters' p99 |
|---|---|---|
| `10aeef3`, from 40 s | The upgrade from 50 to 116 s; a site cut off from 135 to 150; the primary from 165 to 175; a move from 185; a replacement at 235. | 154, 158, 168, 162, 154, 250, 803, 219, 147, 606, 283, 154, 279, and then 145-164 |
| `4895b41`, from 30 s | The upgrade from 32 to 84 s; the primary's site cut off from 95 to 105; the primary from 117 to 123; all replicas killed at 130, and `start --without 0,1` at 137; a move from 160; a machine lost at 200, and replaced at 202. | 4,784, 150, 184, 287, 307, 221, 631, 299, 319, 154, 9,175, 1,393, and then 147-150 |

**The first run has no complete audit.** Its move [never caught up](moving-replicas.md), and our script stopped the old machine regardless. After a power cut at 295 s the cluster rightly waited
for that replica, and refused to start without two more. 41,573,766 writes had been acknowledged.

The second run's audit passed, with 32,992,775 records and all five replicas read. Its first window is the old version's, while the load machines were fully busy with first handshakes and up to 30 s late.
Commands had 207-311 ms outside the first window, the site's loss (623) and the stop (7,209). The primary changed three times in the second after the cold start.
The move copied about 1,150 entries a second of a log that grew by 530. It took over at 250 s, after the load and the audit had ended, so the takeover itself was not under load here.

## A million gateways

990,000 meters with `skew = 10` and 10,000 commands offered 500,000 writes/s, and the primary was killed at 90 s.

| edge machines | commit | result |
|---|---|---|
| twelve of 8 cores and ten of 4 | `4cb50b5` | Writes queued from 46 s, at about 380,000/s, and had waited 33 s by 90 s. No replica's machine that we looked at was over 70% busy. Five trials gained nothing. The run was ended before its records were merged, so it has no audit. |
| 22 of 8 cores | `3cbdfa0` | 498,573 writes/s were carried, with a p99 of 721, 4,096, 6,291 and 3,932 from 70 s. Commands had 236-248. All 40,008,277 records were audited, and a replica took at most 952 MiB. |

The builds differ only in the simulator and the docs, so weak edges lowered the rate of the whole group. We suspect that a commit waits for the copies of its slowest edge, which lengthens the pipeline,
and that the controller then shrinks every edge's grant. That has not been checked.

## Small drills on one machine

These show only that the audits pass. They ran at `e7ac8b2` on a machine that was full of other work, so their times mean little.

| scenario | records audited |
|---|---|
| `drawn --scale 0.02`, seeds 8810231 to 8810235, all at once | 132,638; 144,810; 208,621; 107,043; 145,126 |
| `vanishing --scale 0.03`; `crowded --scale 0.01` | 192,995; 370,083 |

## The audit that seemed incomplete

A merge just after the observer's end failed, because the killed primary had not been read. Its witness was reading 5.8 GB a second time, and the same merge passed about a minute later.
So that failure is the merge's haste, and no fault of the replica.

## The reader that stayed behind

The observer read only 130,000-200,000 records/s from an idle cluster, and we suspected the 3 ms round trip. That was wrong. On one busy machine, a relay on a tunnel device gave every link about that round trip.
`consume` then read 1,000,000 records of 256 bytes in 0.9 to 1.8 s, from any replica or from a named one, and in 1.4 s just after a restart. With packets of 1,500 bytes in place of 60,000 it took 3.5 and 4.2 s, all through the one relay.
The observer does not ask for a gateway's small segments, either. So the slow rate has not been reproduced. Still to be examined are the audit's own work for each record, those machines' disks, and a log that was written in an overload.

## Host assumptions

| assumption | options | choice |
|---|---|---|
| A node may choose Cubic. | Give the units `CAP_NET_ADMIN`; try Cubic and then Reno; use Reno. | Reno, which every kernel allows to any process, so that root and the units behave alike. All the runs after `8c068cd` above used it. It was not timed against Cubic. |
| A node may reserve 1 GiB for huge pages. | Do without; read each kind of limit; try a mapping first. | Try a mapping of twice the size, and halve it until the host grants it. That covers every kind of limit with one call. |
