# The size limit misjudges many holders of middling size (open)

**Found by** an independent test, by a model.

**How it shows.** With one holder of 24 MB, twenty of 500 kB and a limit of 4 MiB, thirty meters lost their 36 kB of commands too, in four runs of four. With eight middling holders, three meters did. 0.7.0 gave up everybody in any such case.

**Cause,** by reading. Each round samples sixteen places of the log, so three rounds miss some holders, and all are then given up.

**Fix, untried.** Count no round that freed much towards the three.

**Test.** None yet.
