# Disks that are only slow are fenced

- **Found by:** an independent test, by a model.
- **How it showed:** Two of five disks stored 400 or 700 kB/s, while the log grew by 1 MB/s or more. They never hung, but were fenced after 15 to 35 s, and rejoined and were fenced in turn. A third replica died while they were fenced, and the disks then became quick again. In four runs of four, writes stayed stopped for all 45 s until the third replica was started. Nothing was lost or doubled.
- **Controls:** Disks of 3 MB/s were not fenced, nor were syncs of up to 4 s at 50 writes/s. The code before [the wider fence](half-working-site-was-never-fenced.md), `78469861`, resumed 1 s after the disks did.
- **Cause:** `flush` puts the whole backlog, up to 32 MiB, into one job, and `diskStalled` goes by that job's age. On a disk that falls behind, each job takes longer than the last.
- **Fix:** A job has as many bytes as the disk stores in 0.3 s, and each that ends is [proof of work](../proof-of-work.md).
- **Tests:** `TestDisksThatAreOnlySlowAreNotFenced`. On real processes with FUSE disks, two of 400 kB/s under a load of 2 MB/s were not fenced in 50 s.

At 100 kB/s, restarting the third replica did not help for the 40 s that the disks stayed slow, in two runs of two. In the one that was traced, a slow replica was no longer excused, and the cold start waited for its write.
