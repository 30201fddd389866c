# The collector kept a small heap's setting

- **Found by:** a run on thirty machines, in one of 75 starts of a replica.
- **How it showed:** That replica took 8,178 MiB, and its peers 1,300. It collected at heaps of about 0.1, 1.0 and 3.5 GB, and then not before 8.
- **Cause:** A small, busy heap may grow ninefold between collections. That setting was revised only by a chain of `runtime.AddCleanup`, which evidently did not run in time.
  By reading Go 1.26, a cleanup waits until sweeping ends, which a starved process puts off. It also stays with a processor that a lower `GOMAXPROCS` takes out of use, and our servers [change that](../few-processors.md). Which of the two happened is not known.
- **Fix:** The count of collections is also read once a second, so a setting is at most that late.
- **Test:** `TestGarbageFollowsTheLiveHeap` now also runs while every cleanup is blocked. The replica's case was not reproduced.
