# A salvaged log's last entries were dropped before the operator was asked

**Found by** an independent test, by a model.

**How it showed.** An acknowledged command lay among a survivor's last entries. Its gateway reconnected before `restore finish`, and passed it. The finish then listed no topic to send again. A control room lost a report in the same way, in spite of `--reports`.

**Cause.** The edge took uncertain records out of an answer before it asked whether the restore was undecided. The review goes by the present positions, so it found nothing.
Reading the code showed a second way to an empty list: the review left out commands whose gateway has neither a hold nor a position in the restored log.

**Fix.** Until the finish, an uncertain record makes a gateway's read wait, as any undecided one does. The review lists every topic of commands that no gateway is known to have read.

**Tests.** `TestNoGatewayPassesARestoredLogsLastEntriesBeforeTheDecision` and `TestAReviewListsCommandsWhoseGatewayHasNeitherPositionNorHold`.

**Cost.** A gateway with only an uncertain command now gets no later one until the finish. The finish also asks for a decision on commands that nobody reads.
