# The scrub read the cache, and no checkpoint

**Found by** an independent tester (a model).

**How it showed.** A bit flipped in the log of a quiet cluster was not found in 90 s, so damage could add up on several replicas until a restart.

**Cause.** The scrub used the ordinary read, which answers from the last 4,096 entries in memory. Only new entries push those out.

**Fix.** It reads the device. Every eighth read is of the checkpoint, and a damaged one is replaced once a later entry has been applied. Until then a restart falls back to the one before, and counts as damage.

**Test.** `TestTheScrubFindsDamageBehindTheCacheAndInTheCheckpoint` in `internal/lab/sim`.

**Cost.** An idle replica reads its disk four times a second, and a round of the log takes a seventh longer.
