# Paths between replicas that half work

## The problem

Beats are small, and have a connection of their own. Where one site's link lost large packets, beats and votes passed and entries did not.
The site's two replicas held the newest logs, so they [won every election in turn](bugs/a-site-that-lost-large-packets-stopped-all-writes.md). A clean cut of that site cost 0.15 s.

Two special cases covered parts of this kind. A primary resigned if its quorum stored nothing while it was also cut off from a voter, and a stuck handover turned to a backup that held the whole log.

## The choice

One rule, in `vsr/paths.go`, replaces both. [Health](../docs/internals/health.md#paths-between-replicas) states it. Each replica judges the path from each peer by what arrives on the connections for entries,
where full-size probes keep it from being idle. A replica that could not get an entry stored by a quorum is *hindered*, and does not lead while another is not.

- The rule compares. Where all are hindered, as in an overload or when most disks stall, nothing changes.
- It changes only who stands first and who hands over. The Spin model lets any replica stand at any time, so it needed no change.
- A path with a replica of 0.6.0 is judged by its beats alone, since that version takes no probes.
- A connection whose bytes go unacknowledged is replaced, by `TCP_USER_TIMEOUT`. Before, writes resumed up to 13 s after the link was mended, as TCP's waits had doubled.

| option | why or why not |
|---|---|
| A primary that commits nothing stands aside for a growing time, with the backups that hold its entries | It learns only by stalling writes, and stalls them again whenever that time ends. It misses loss towards the primary, which then has no entries in flight. Not built. |
| Cut a peer off altogether once one of its connections stalls | A lossy link that the quorum needs would carry nothing. Not built. |
| Dial again with small segments | It would hide a wrong MTU, and do nothing for other loss. Not built. |
| Lower TCP's least wait of 200 ms, so that a lost beat is repeated within the failure timeout | Only recent kernels let a socket do that. Not built. |
| Probes, and a path has stalled after 0.6 s without one | Built. It ended the loss of large packets. At 20% loss the longest gap in writes was still 1.6 s, and at 40% outward the p99 was 1.9 s. |
| **The same, and also after 150 ms without a beat** | Beats are seven times as frequent, so they find loss sooner. See below. |
| Give way for doubts in a shortage too | Built. When all links of a simulated shortage dipped every 2 s, primaries gave way 2 to 7 times a minute, since only a primary's paths are loaded. Now none does. |
| Doubt a path for 1 s after a stall, doubling to 16 s | Built. After a lossy link was mended, `handover` was refused for all of its 10 s. Now 0.125 s, fourfold to 8 s. |

## Measured

Five replicas and three edges as processes, in network namespaces as three sites, with `nft` dropping packets. The primary starts in the site with the fault. One run of 12 to 20 s each, on a shared machine whose load was up to three times its cores.
Times are in seconds.

| packets of over 1,400 bytes are lost, at 300 writes/s | longest gap in writes, before | after |
|---|---|---|
| at the site, both ways | until it was mended | 0.7 |
| outward | until it was mended | 0.7 |
| inward | 0.1, but a p99 of 11.4 | 0.6, and a p99 of 0.6 |
| at the primary's machine | 4.3 | 0.2 to 0.6 |

| loss between that site's replicas and the others, at 1,500 writes/s | before: gap, p99, views | after |
|---|---|---|
| 10% | 0.2, 0.6, 3 | 0.3, 0.5, 4 |
| 20% | 0.8, 0.8, 3 | 0.4, 0.5, 1 |
| 30% | 0.2, 0.4, 1 | 0.3, 0.3, 1 |
| 45% | 0.3, 0.3, 5 | 0.3, 0.3, 1 |
| 60% | 0.1, 0.1, 1 | 0.3, 0.2, 2 |
| 20% outward | 0.4, 0.8, 3 | 0.3, 0.4, 2 |
| 40% outward | 0.3, 0.2, 1 | 0.3, 0.3, 2 |
| 40% inward | 0.6, 0.5, 4 | 0.7, 1.3, 1 |

We had expected random loss to stop writes too. It did not: a lost beat waits 200 ms for TCP, which already brings an election. The rule only keeps the lossy site from winning the next.

A probe is one packet, 6.7 times a second. That adds 10 KB/s to each path, or 60 KB/s with jumbo frames.

In the same rig with three replicas, and with the fault at one machine or on one link between sites, no gap was over 0.4 s.
One seed of the simulator in ten ends with such a fault at the primary's site, and allows a gap of 2.2 s.

## When the fault moves

Four seeds in about 125,000 had no commit for 2.4 to 2.8 s. In each, one site had lost packets for a while, and then the primary's site did. To see more, we forced that fault on every seed, at two replicas of five, with 20 or 40% loss.

| rules, each with those above it | runs | p99 of the longest gap, s | over 1.5 s | over 2.2 s |
|---|---|---|---|---|
| None | 1,608 | 1.41 | 14 | 4 |
| Fetch over steady paths. Among the hindered, the steady stand first. | 1,610 | 1.24 | 8 | 1 |
| An unsteady replica stands last even without a doubt, and soon ends its candidacy. | 1,616 | 1.16 | 4 | 1 |
| So does a candidate that hears of a newer log. | 3,269 | 1.09 | 10 | 2 |
| Leave a checkpoint's source whose path has failed for longer than it worked. | 3,273 | 1.09 | 10 | 1 |

The traces showed three causes.

- **Doubts outlast their cause by up to 8 s.** So all five were hindered, and the rule above compared nothing. The lossy site's replicas had the newest logs, and kept raising the view on beats that were long out of date.
- **A sound replica fetched from a lossy one.** Only the path towards the fetcher was judged, and only at that instant. Commits waited for that replica.
- **A candidate with an older log waited for votes from the lossy site,** twice as long each time, while the one that could win waited for it.

Shifting the random draws of `TestASiteThatLosesLargePacketsInAShortageIsLeftInTime` failed it in 14 runs of 24. The primary waited for an heir that its entries could not reach. It now resigns at once, and 25 of 25 pass.

Our first guess was that voters should ignore a hindered candidate. That would strand it in a higher view, and does nothing for the last two causes. We did not build it.

In the run that is left, the new primary had been starved of processor time a few seconds before, so its timeout was 1.2 s and it saw no stall. Judging paths without that allowance would depose primaries on every overloaded machine.

## What cannot be ridden out

**A ring of one-way cuts.** Site A cannot send to B, B to C, nor C to A. TCP needs both directions, so no two sites have a connection, and no site has a quorum. That is three clean cuts, and no rule for elections can help.
The three directions that remain do form a cycle, so a protocol that relayed datagrams round it could go on. It would need new ports, and its own encryption, repeats and congestion control, for a fault of all three links at once. We did not build it.
Writes resume as soon as any one link is mended.

**Heavy loss on a link that the quorum needs.** With one site's replicas dead, 10% loss between the other two sites left gaps of 1.5 to 1.9 s, and 25% stopped writes, before and after. A clean cut there stops them too.

## The rules as built

### Paths between replicas

Beats are small, and pass where entries do not. So every 150 ms each replica sends each peer a **probe**, one packet of the full size, on a connection for entries.

| term | meaning |
|---|---|
| A path has **stalled** | It has brought no beat for `failure_timeout`, or no probe or entry for 450 ms more. Distance and a starved process lengthen both times. |
| It is **in doubt** | It has stalled in the last 0.125 s. Each relapse within 30 s makes that four times as long, up to 8 s. |
| It is **steady** | It has not stalled in either direction for 1 s. |
| A replica is **hindered** | Fewer than a quorum could store its entries: members whose disks work, over paths that are in no doubt in either direction. |

While some peer is not hindered, a hindered replica hands over, is nobody's heir, and stands last in an election. It still votes and acknowledges. Where all are hindered, those with steady paths to a quorum go first. One that would need the vote of a newer log stands last. A candidate makes way for a better one after one `failure_timeout`.
In a shortage only the primary's paths are loaded. So once two others have led in it, a primary gives way only for paths that stay stalled.

Two backups with a stalled path between them are out of touch, which lowers the margin. Entries and checkpoints are fetched over steady paths while there are any.
A connection is replaced when it has brought no pulse for 1.5 s (3.1 s if it only adds capacity to another), or, on Linux, when its bytes have gone unacknowledged for as long. Replicas of 0.6.0 take no probes, so their paths are judged by beats alone.
