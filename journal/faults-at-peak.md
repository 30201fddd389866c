# Faults at 150,000 and 400,000 writes/s

These runs are the evidence for [catching up](catching-up.md), [flow control](flow-control.md) and [a slow primary giving way](slow-primary.md).

Three clusters ran at once, at `7fea28b` with `6fbaac2`. Each had five 8-core replicas, three edge machines, three for load and an observer, on a tunnelled network whose
[speeds differ fivefold](spreading-entries.md#the-roofline). 12,000 gateways wrote bursts of 15 over TLS, two thirds of them on `steady`'s links. 3,000 more wrote every 2 s on those links.
A fault began every 10 to 30 s. Each p99 is of a 10 s window on `steady`'s links, in ms, for the three clusters in turn.

Links and disks were capped from outside, to about a third of what the replica used. A slow processor ran for 7 ms in each 100.

## 150,000 writes/s

The edges' allowance was raised, so that these few gateways counted as light, as `steady`'s many do. With no fault p99 was 133, 129, 133. Each audit passed, with 37.6 million writes.

| fault | gap or replacement | p99 | p99 of the next window |
|---|---|---|---|
| primary and a backup frozen for 2 s | gap of 158, 172, 184 ms | 223, 258, 279 | 129, 131, 135 |
| primary and a backup cut off for 2 s | gap of 170, 188, 158 ms | 246, 248, 244 | 133, 128, 143 |
| primary's network | replaced in 0.2, 0.7, 0.7 s | 287, 647, 696 | 188, 128, 137 |
| primary's disk | 0.8, 0.9, 0.9 s | 131, 133, 135 | 130, 129, 128 |
| primary's processor | 0.7, 0.8, 0.8 s | 549, 664, 582 | 128, 131, 128 |
| a relaying backup's network | called degraded in 0.3 s | 129, 139, 130 | |
| its disk | 0.3-0.4 s | 130, 130, 133 | |
| its processor | 0.7-1.1 s | 135, 130, 152 | |
| that backup frozen for 30 s, and back 33-35 s behind | in step in 4.1, 5.4, 6.1 s | 164, 147, 141 | 131, 130, 130 |

The observer saw no healthy backup trail by more than 145, 167, 178 ms. One p99 is more than 25% above its baseline with the old primary still capped: the 188.
On ideal links, where the baseline is 19-26 ms, a slow or returning backup took p99 to 105 at worst.

Before the [entries were made small](spreading-entries.md#many-small-entries), one run (`2d9ba74`) had 1,245 and 786 for the first two rows, and 2.1 s and 1,835 for the third.

## 400,000 writes/s

Here the allowance was the default, so most of the load was bulk. The baseline was 162, 168, 150 for the light gateways, and 186, 279, 227 for the others.

| fault | gap or replacement | light gateways' p99 | the others' |
|---|---|---|---|
| two frozen | gap of 164, 158, 198 ms | 254, 240, 254 | 1,622, 324, 1,507 |
| two cut off | gap of 144, 212, 200 ms | 287, 262, 262 | 2,654, 1,540, 2,015 |
| primary's network | 0.8, 0.8, 0.9 s | 207, 242, 287 | 926, 999, 8,323 |
| primary's disk | -, 1.0, 1.0 s | -, 520, 262 | -, 2,261, 10,224 |
| primary's processor | -, 0.6, 0.7 s | -, 373, 389 | -, 713, 1,130 |

In the first cluster the replica to be slowed was still catching up, and could not be made primary again, so its last two faults hit a backup.

Light gateways met the targets, and bulk missed them, for two reasons:

- It was held for half the time while a returning replica caught up. That rule [has since changed](flow-control.md), and these runs were not repeated.
- The third cluster had one machine that could not carry this rate. It became primary, carried 335,000/s for 21 s, and as a backup it trailed by up to 2.5 s.
  The second cluster's healthy backups stayed within 153 ms.

No write was rejected, unknown or pending. But these runs have no full audit. In two, the observer's one stream could not read the log as fast as it grew. In the first it
found nothing lost or doubled, but two replicas were not read to the end.
