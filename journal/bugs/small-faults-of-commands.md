# Five small faults of the operator's commands

**Found by** an independent tester (a model).

**How it showed.** `status` did not warn of an edge's ending certificate. `status --wait` made a `limits` beside it fail. A second `replace` gave an outdated budget. `replace --host` before format 3 wrote keys that 0.2.0 refuses. `up` ignored `HARROWGATE_DIR`.

**Cause.** In that order: edges did not report the date, the probe counted as a change of limits, a folder's budget changed only if the hosts differed from `cluster.toml`, the keys were always written, and the flag was declared apart.

**Fix.** Edges report it. From format 3 the probe is an empty list of followers. The replacement always gets the largest budget in use. Unless the replicas report format 3, the move goes into the new folder's `moved.json`, which 0.2.0 ignores. One function declares `--dir`.

**Tests.** `TestStatusWarnsThatAnEdgesCertificateEnds`, `TestWaitingForTheClusterOvertakesNoChangeOfLimits`, `TestEachReplacementGetsTheBudgetInUse`, `TestAReplacementBeforeFormat3CanBeRolledBack` and `TestTheVariableNamesTheFolderForEveryCommand`.

**Cost.** Without a primary, `replace` asks the nodes twice.

**Since 0.5.0.** No node works beside 0.2.0. The fourth test is now `TestAReplacementBeforeFormat5CanBeRolledBack`, against 0.4.0.
