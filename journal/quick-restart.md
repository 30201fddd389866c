# Serving within 15 s of a restart

## The problem

After a power cut to all nodes, writes should go on within 15 s. A replica did four things in turn before it served: it verified its checkpoint, verified every byte of its log, read the checkpoint again to load it,
and replayed up to eight times the checkpoint's size of log. With ten million gateways and 400 GiB of log, that was estimated at several minutes.

## The older log

| option | why not, or why |
|---|---|
| Verify it faster | It is bound by the disk, and grows with the log. |
| Treat it as a hole until it has been read | A replica with a hole does not rejoin, and would fetch what it already has. |
| Save the whole index at each checkpoint | That is 24 MB or more each time, and an entry would be served on its own checksum, which does not show that it is of this log. |
| **Save each closed segment's first and last sums, and check a segment when it is first read** | Chosen. It takes 72 bytes for each 64 MiB, and every entry that is served has been linked to the checkpoint. A first read [now checks only the last entry](far-readers.md#just-after-a-restart), which takes about 1 KiB. |

A replica can now vote with damage that it has yet to find. One that is running always could, and the [model](model-check.md#voting-before-the-older-log-has-been-checked) shows what must hold: the disk counts as bad until it has been checked.
So it is not whole until then, and `status --wait` and moves wait. A rolling restart therefore takes as long as before, though each replica is back in its quorum much sooner.

If a segment's last entry is damaged, nothing proves the others, and all of it is fetched again. Keeping only the entries after any damage would have been simpler, but would drop good copies that peers may need.

In 400 seeds of the simulator's `disks` theme, replicas started with an unchecked log 1,170 times.

## The checkpoint and the replay

The checkpoint is loaded while it is verified, [in strands](large-tables.md), and the newer log is verified meanwhile.

Replaying takes about 1 µs a write, so 15 s leave room for about 2 GB of log. A checkpoint of 1.5 GB was followed by 12 GB. It is now followed by 1 GiB, which more than doubles what the disk writes at that size.
That would be too dear at a peak, or on a slow disk. So the shorter distance applies only while checkpoints take at most a third of the time, and **a restart in a long peak replays more**.
States of under 128 MiB are not affected. Incremental checkpoints would write about a quarter as much at the target's steady load, by estimate, but were [rejected before](checkpoints.md#full-or-incremental) for their chains of files.

A peer used to write a new checkpoint for an empty replica. At this size that takes longer than the replica waits, so it would have asked each peer in turn, and all would have written one. A large one is now sent as it is.

## Results

`BenchmarkReplicas` in `internal/lab/largefleet` kills and starts three real replicas, freezes a primary, and empties a disk. These are single runs, with all three replicas and the load on four cores of a shared machine:

| gateways | commit | entries replayed | restart, s | failover, ms: when empty; with the fleet | an empty replica has the state, s |
|---|---|---|---|---|---|
| 200,000 | `8b1d3d00` | 8,088 | 5.3 | 264; 167 | 2.8 |
| 200,000 | `317583fe` | 3,924 | 5.0 | 161; 162 | 0.6 |
| 600,000 | `58174cd1` | 1,875 | 5.5 | 165; 177 | 1.3 |

In the last run the primary changed once with no fault. A further run with 200,000, when the machine was quieter, restarted in 1.4 s.
A first run with ten million, on a quiet machine, ended while the fleet made its first writes as fast as it could: the primary gave way, because writes queued for it. The benchmark now follows such a change, and counts it.

With 10,000,000 gateways, of which a fifth listen, `6d9d05d4` had one run on 24 cores. The three replicas shared one disk, and the benchmark of the state ran on the machine's other eight cores.

| | target | |
|---|---|---|
| a replica's peak memory | 6 GiB | 5,255 MiB |
| restart of all three, with 12 GiB in each folder | 15 s | 12.1 s |
| failover: when empty; with the fleet | the same | 167; 166 ms |
| an empty replica has the state, with no other load | 60 s | 19.1 s |
| longest time without an answer: first writes at 256,000/s; then 200,000/s for 94 s | | **1,538; 621 ms** |
| changes of primary in those stages, with no fault | | **6; 4** |

The restart replayed about 2.4 million writes, which is under two thirds of the most that this load can leave. The cause of the changes of primary was not traced. The likeliest is the shared disk, to which
each replica wrote a checkpoint of 1.2 GB about every 20 s. If so, the shorter distance between checkpoints is partly to blame. They were [later traced to trials](measured-limits.md#ten-million-gateways).

## The rules as built

### The older log

After a checkpoint, the file `summary` lists each closed segment before it, with the sums at both ends of its hash chain, and where an entry begins in each 512 KiB (further apart in a log of over 64 GiB). Opening links those segments to the checkpoint by these sums, and does not read them.
No entry of one is served until its last entry has been read and has the listed sum. A segment's bytes are never written twice, so that vouches for every earlier entry whose frame verifies.
Each is checked whole as soon as a read meets damage in it, and otherwise in the background, newest first, once the replica serves or after 30 s. That takes at most a quarter of the time while consumers read the old log.

| the check finds | result |
|---|---|
| The last entry has the listed sum | Every good entry of the segment is kept, and each bad one is a hole. |
| It does not | The whole segment is a hole. |

Meanwhile the replica votes and serves, as one does whose disk has damage that it has yet to find. But its disk is not whole: `status` shows `unchecked_bytes`, `status --wait` and moves wait, and no follower copies its log.

Opening still reads a segment that is not listed, has another size, or overlaps one that is not listed. It reads them all without a good summary, meta record or newest checkpoint, and for a salvage.
