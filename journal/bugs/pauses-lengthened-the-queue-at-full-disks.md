# Pauses lengthened the queue at full disks

- **Found by:** an independent test, by a model. No release had it.
- **How it showed:** Three replicas had disks of 3 MB/s, were offered 5 MB/s, and paused for 60 ms in each 300. Priority commands waited five times as long as at `4cb9b6e4`.
- **Cause:** The grants [allow up to 150 ms for the quorum's pauses](../busy-hosts.md), so that the pipeline does not run dry. They did so where it never did, and the added bytes only stood in front of the disks.
- **Fix:** Each replica reports what a write to its log takes for its bytes, beyond its quickest write. That is averaged over all time, so it is next to nothing for a disk that is mostly idle, and it grows with the queue at a full one. The largest in the quorum, less 5 ms, comes off the allowance eight times.
  It travels in seven spare bits of version 8's beat. A replica of 0.7.0 reports neither pauses nor queues.
- **Test:** `TestPausesLengthenNoQueueInFrontOfFullDisks`, with a planted bug.
- **Cost:** In that test the full disks carry up to 12% less than with the whole allowance, since they can idle in a pause. On real processes the meters' p99 was 15.3 s in place of 14.0, and 15.1 at `4cb9b6e4`.
- **What is left:** Commands still wait somewhat longer than with no allowance. A queue at a full link or at the lane that applies does not end the allowance. That was not measured.

## The weight

These are single runs, and the real ones were on a busy machine.

| weight; ms that are spared | real: commands' p50, p99 | simulated: their p90, all disks full | worst p99 of a backup on a busy host | of a primary whose syncs are late |
|---|---|---|---|---|
| `4cb9b6e4` | 26, 99 | | | |
| 0, as found | 213, 1,147 | 433 | 2,662 | 1,349 |
| 4; 0 | 56, 160 | 211 | 3,779 | 1,280 |
| **8; 5** | 47, 223; and 83, 479 while the drill itself ran 147 ms late | 217 | 2,838 | 1,779 |
| 16; 5 | 33, 102 | 243 | 2,574 | 3,679 |
| 16; 3 | 27, 105 | 230 | 3,794 | 3,555, and it fell behind |

Where every sync is late, the best of them is too, so some of the lateness passes for the bytes' time. That is why a greater weight costs the gain. With 8 and 5, `withheld.toml` had a worst p99 of 332 ms.

Asking whether the log's lane stands idle was not built. Whatever arrives during a sync shares the next, so that lane is busy under any steady load.
