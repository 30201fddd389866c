# A cut line is named as failed by the run that stores it

**Found by** an independent tester (a model).

**How it showed.** A line that was cut short fails. A run with `--resume` queues the whole line and later ones while no edge can be reached. The next run stores them all, yet says "line 2 did not run" and names an `F.failed` that is gone. Publishing the line again, as advised, doubles it.

**Cause.** The message was made before the outcomes of the lines in the outbox arrived. It [left out the last line taken](stored-line-was-named-as-failed.md), but no earlier one that waited to be sent whole.

**Fix.** A resumed run names only the failures before the oldest line that the outbox still holds. It reports the later lines' outcomes itself, also if they stay in the outbox.
And if the whole line ends unknown, that replaces the "did not run" of its start in the list.

**Test.** `TestACutLineThatWaitsWholeBeforeLaterLinesIsNotNamedAsFailed` (`cmd/harrowgate`).

**Cost.** None.
