# A cut line is named as failed by the run that stores it

**Found by** an independent tester (a model).

**How it shows.** A line that was cut short fails. A run with `--resume` queues the whole line and later ones while no edge can be reached. The next run stores them all, yet says "line 2 did not run" and names an `F.failed` that is gone. Publishing the line again, as advised, doubles it.

**Cause.** The message is made before the outcomes of the lines in the outbox arrive. It [leaves out the last line taken](stored-line-was-named-as-failed.md), but no earlier one that waits to be sent whole.

**Still open.** No fix has been tried. The message could be made after those outcomes. Until then, run `--resume` once more and go by what that run says.

**Test.** `TestACutLineThatWaitsWholeBeforeLaterLinesIsNotNamedAsFailed` (`cmd/harrowgate`), marked as a known bug.
