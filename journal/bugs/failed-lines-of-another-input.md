# `F.failed` named stored lines

**Found by** an independent tester (a model).

**How it showed.** Two inputs waited in one outbox, and lines 1 and 2 of the first were refused. `--resume` of the second then said that its lines 1 and 2 did not run, and to publish them.

**Cause.** Only the run that began the second input knew that the older lines were another's.

**Fix.** Each run finds where the latest input begins, from the tags in the outbox. So nothing more is saved, and older outboxes are read rightly too. `FileOutbox.Writes` lets it do so a line at a time.

**Test.** `TestPublishAndConsume`, in "an earlier input's failures are not the next one's".

**Cost.** `publish` reads its backlog once more at the start.
