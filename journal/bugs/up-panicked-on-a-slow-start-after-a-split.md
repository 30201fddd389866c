# `up` panicked on a slow start after a split

**Found by** an independent test, by a model.

**How it showed.** After `up`, `split 0` and a restart in which one replica took 7 s to start, `up` ended with "index out of range".

**Cause.** The local cluster issued a credential for probing each group once, from the groups in its file. After 5 s `up` looks for splits, and so gained a group that had none.

**Fix.** The list is gone. Each check for readiness issues its own credential.

**Test.** `TestAClusterThatLearnsOfItsSplitOnlyAfterItsLaunchGetsReady`.

**Cost.** One key and signature for each check that gets as far as the edges.
