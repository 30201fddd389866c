# Replicas on slow disks and lossy links

A run of ten million gateways on separate machines showed several ways in which a replica made a bad moment worse. `bench/target/slow-disks.toml` showed steady gateways waiting for seconds beside a surge.
Unless a figure is given, a change has a unit test or a simulated story, and its gain by itself was not timed.

| what was seen | cause | change |
|---|---|---|
| Checkpoints of 0.55 GB back to back for 40 s | On a tight disk each rise of the floor asked for one. The consumer was far behind, so the last checkpoint already allowed all the trimming. | A new one is written only if the floor has passed the last. A full disk keeps the old rule: without it a drain test had 136 of 4,000 commits refused. There a new checkpoint frees space by itself. In a trace, the first one shrank the checkpoints by 10 kB, and raised the free space by 40 kB, a fifth of the reserve. Without it the commits reached the share at which consumers stop. |
| Restarted replicas fetched 2 MB/s for a minute, and edges' feeds got nothing | Background work was sure only of a sixteenth of the log's rate, which had collapsed. The exception for the nearest laggard left out those that had yet to rejoin. | It may run for a quarter of the time. Rejoining replicas count, and feeds are not paced. A fixed floor in bytes would flood a thin link, and was not built. |
| 10-18 late entries a second | One lost packet holds an edge's copies for 200 ms. A backup fetched the whole entry, and so learned to wait up to 150 ms first. | It asks for just the late batch, after 4 ms. |
| One replica finished no checkpoint for 100 s | Inferred from its busy log lane: it was writing one, with a slow sync after each 256 KiB. | See below. |
| Merging the index took 12% of a replica's time | Nearly half was growing buffers. | They are sized first: 153-175 ns a topic became 123-139, and 66 MB of garbage 16, on a shared machine (`BenchmarkMerge`). |

## Pieces of a checkpoint

The first fix doubled the piece as the file grew, up to 2 MiB. That was wrong for a disk whose rate is low: at 20 MB/s each append would wait 100 ms behind a piece.
Pieces now grow only while their measured time stays short. While writes wait, the checkpoint also rests for three times as long as each piece took.

## Steady gateways beside a surge

**The first guess was the edges' shares.** In the simulator of speed the busy gateways began to wait at 7 s, just when their rate moves them to a new cohort. But with 26 s of history before the surge they waited as long.
The cluster carried only a third of what its disks could, which was little more than the steady load. No sharing helps then.

With real processes at scale 0.02 and disks of 4 MB/s, the log lane was nearly always busy, yet the log grew by far less than that. Grants keep an append to about 10 ms, so on a slow disk appends are small.
One of under 16 KiB writes 256 KiB of zeros after itself, which takes 64 ms. That shrinks the grants, and so the next appends. Zeros are now written only while the mean append is small.

| one run each, on a busy shared machine | log, MB/s in each 2 s | the busy gateways' worst p99 |
|---|---|---|
| before | 2.0-3.0 | 1.5 s |
| before, with the drill itself 1 s late | 0.8-2.4 | 10.0 s |
| after | 3.1-3.3 in six of nine; 1.5-2.4 in the others | 2.0 s |

So the disk carries more, but **these runs do not show that the wait is gone.** One dip of 4 s remains, which fits the writing of an index file, and was not traced. The scenario was not run again at its own scale of 0.1.
