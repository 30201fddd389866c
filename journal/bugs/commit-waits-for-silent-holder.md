# On a full disk a consumer's commit waits for another consumer that is silent (open)

**Found by** the simulator: `harrowgate-sim -moves -replay 386000936` at 2d24f66.

**How it shows.** A consumer that had read everything could not commit for over 10 s after the faults had ended.

**Cause.** The disk was full, with 78% of the reserve used and no room to keep more records. Beyond 30% a commit is logged only if it frees the oldest part of the log. Another consumer held that part. It had a keep-alive of 15 s, took itself to have caught up, and read nothing until 14 s after the faults had ended. Then the run finished, with nothing lost. Why that consumer heard of no records sooner has not been traced. In seed 280161131 at `3c489f64`, which shows the same, the holder got no frame at all after a fetch that may wait for 14 s, on a link that loses 15% of frames.

**Why it is open.** Such a commit frees nothing and takes from the reserve that remedies need. Giving it turns would make [a full disk grow](full-disk-keeps-growing.md) faster. No fix was attempted, and the simulator's limit is unchanged.

**Test.** `TestAConsumerCommitsOnAFullDiskWhileTheOneThatHoldsTheLogIsSilent` (`internal/replica`), which is expected to fail.
