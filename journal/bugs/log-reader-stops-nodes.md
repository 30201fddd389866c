# A log's reader that had gone or stalled stopped the nodes

- **Found by:** an independent tester (a model).
- **How it showed:** With the reader of standard error gone, one failover killed every other node by SIGPIPE. With it stalled, nodes never dialled a lost replica again.
- **Cause:** Lines were written to descriptor 2 by the goroutines that do the work. Go ends a program that gets EPIPE there.
- **Fix:** Nodes log through a queue of 1 MiB that never waits, and count what they drop. Every command writes its notes to a copy of the descriptor, so `publish` and `consume` outlive that reader too. They still wait for a stalled one, since their notes name the lines that failed.
- **Test:** `TestNodesWorkWhateverBecomesOfTheirLogsReader` in `test`, and `TestLogQueueKeepsWhatFitsInOrderAndCountsTheRest` in `internal/ops/telemetry`.
- **Cost:** A node that is killed loses the lines that it had yet to write. One that stops waits up to a second for them.
