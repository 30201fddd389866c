# The sweep on a small disk

## The problem

In [run 11](thirty-machines.md), with 3.3 million topics in a group and a disk budget of 7 GiB, the apply loop was full at 60,000 to 130,000 writes/s. It had carried 340,000 a little earlier.

The sweep had reached the log in which the fleet was installed. A topic's first release enters it in the ledger, a tree of all names, and every topic was due at once.
The sweep's pace is bounded by time, at 200,000 topics a second, so a slow loop spent as long on it as a quick one, and had that much less for writes.
In that run's last profile, changing the tree was 61% of the sweep, and looking for each topic's readers 33%.

## The roofline

Entering a topic follows about 25 links, of which the last eight or so are cache misses. At [52 ns each](parallel-apply.md#the-roofline) that is at least 0.4 µs, and it took 1.1. It can be made little cheaper, so it had to leave the loop.

## What was changed

The gains are processor seconds for 2,000,000 first releases, from one profile each way on a shared machine.

| change | its gain by itself |
|---|---|
| Another goroutine changes the tree while the next entry is applied. It takes over the ledger's lock, and the loop waits only if it needs the tree. | The loop's part of the sweep fell from 2.96 s to 0.87. The other goroutine took 2.05. |
| A new topic goes down the tree once. It went once to prefetch, and again to be entered. | Entering fell from 0.90 s to 0.30, but the first descent rose from 0.85 to 1.0. |
| A topic's first 16 bytes rule out the lengths of prefix that cannot match it. | None shown: 0.37 s, and then 0.43. The benchmark's listeners have prefixes of one length. A drill's have about seven, each a cache miss, and that was not measured alone. |
| In format 5, one topic is entered for each 384 bytes of log, beside 25,000 a second. The limit ends when the log is twice as long as it should be, or the disk is full. | It acts only below about 250,000 writes/s, so no run here shows it. It keeps a slow loop from getting slower. |

Each hand-over costs the loop the wake-up of a core, and moves the leaves to another cache. At first any 64 changes were handed over, and later passes of the sweep seemed no cheaper than before. It now takes 256, of which a new topic counts as three.

## Results

`go test ./internal/lab/largefleet -run - -bench Sweep -benchtime 1x -gateways 3300000 -listening 0.6 -budget 7168 -rate 333000 -seed 31` applies entries without a pause. The builds alternated on eight cores of a machine that ran two other benchmarks on its other cores. All runs ended with one digest.

| ns a write | `bfc9fe8c` | `6af81cfa` |
|---|---|---|
| before anything is released | 1,064; 1,146; 1,259 | 1,025; 930; 1,186 |
| during the first releases | 1,785; 1,704; 2,447 | 1,429; 1,516; 1,413 |
| afterwards | 1,285; 1,329; 1,861 | 1,445; 1,487; 1,449 |

The last row was worse in two rounds of three, which is why small changes now stay in the loop. A comparison of that build, `99147671`, had too short a time limit, and only one run ended: 981, 1,493 and 1,478, beside another benchmark.
So both builds ran side by side, twice, with 2,000,000 gateways on a shared machine:

| ns a write | `bfc9fe8c` | with `99147671` |
|---|---|---|
| before anything is released | 1,039; 713 | 881; 668 |
| during the first releases | 1,320; 1,072 | 1,226; 1,005 |
| afterwards | 948; 854 | 871; 812 |

Every row includes one more change: the loop now prefetches each command's name, which was 3% of its profile.
So a small disk still costs the loop something. On separate machines, in run 22, the first group's loop was 0.4 busy at 250,000 writes/s, and 0.7 in the peak's last 4 s, in which a checkpoint ended too. That run carried the peak.
In its profiles after the peak, the sweep was 19% of all replicas' loops, and four times as much ran beside them.

## Not built

| idea | why not |
|---|---|
| Let the tree lag by many entries | A reader would find a record retained that its view of the log says is released. |
| Enter a topic when it is made | It would slow every installation, and the tree's shape decides some answers. |
| Two passes in place of four for each quarter of the budget | The log would reach half of the budget, where unread records begin to be copied. |

## What else the profiles showed

None of these changes was timed by itself. [Runs 26 and 27](thirty-machines.md) had the first three, on other machines and with cheaper edges: at 900,000 writes/s the p99 was 0.6 s, where it had been 2.1 and 3.7.

| seen | change |
|---|---|
| Run 4: once edges queued, entries shrank to 96 KiB, and went from 750 a second to 2,400. Each costs eight packets. | An entry may hold what arrives within the edges' pace. |
| Run 5: four groups on five machines relayed every byte until they carried 600,000 writes/s together. Machines sent up to 190 MB/s at 450,000, and less at 600,000. | Copies begin at a lower rate where groups share machines. |
| Frames for readers that kept up were 19% of a replica's garbage, and growing the buffers for checking the log 13%. | The frames are used again, and a buffer is made at its full size. |
| Run 26: a state of 65 MB was written every 2 s, and the rate dipped by a tenth each time. | Under so fast a log, checkpoints are 1 GiB apart. More would lengthen a restart too much. |
| Run 11: edges whose interfaces dropped packets stopped sending copies, so the primary sent up to 230 MB/s. | None at the replicas |
| Runs 22 and 23: the peak's only bump, to a p99 of 0.5 to 0.6 s, came with the checkpoints, which double the loop's time for a write. | None. A primary that put its checkpoint off would replay more after a power cut. |
