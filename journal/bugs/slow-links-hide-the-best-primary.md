# Slow links cause needless trials, and can hide the best primary (open)

**Found by** the simulator.

**How it shows.** If every link turns slow, about four primaries give way in 20 s for nothing. If four links of five do, the replica with the quick one did not lead after 50 s in 5 of 24 stories.
The cluster then carries under half of what it could. Nothing is lost, and writes go on.

**Cause.** These links let beats pass their queues, so only a trial shows whose link is slow. Fewer trials would mend the first fault and worsen the second.
The first trials last for under a second, and their records understate: the quick replica showed 22,000 in one, where it carries 90,000 once settled. After three or four trials, the next comes about 220 s later.

**Tried**, on the same 24 stories. Each kept the limits of `TestTrialsThatGainNothingSoonStop`.

| rule | stories with a slow primary after 50 s |
|---|---|
| as it is | 5 |
| the wait for an untried backup doubles with each trial, where it now grows fourfold | 4 |
| a record counts only from 1.5 s into a term | 10 |
| both | 10 |

One story in 24 is within chance, so none was kept.

**Tests.** `TestTheOnlyReplicaWithAQuickLinkSoonLeads` and `TestLinksThatAllTurnSlowChangeNoPrimary`, in `internal/lab/sim`, are expected to fail.
