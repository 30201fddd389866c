# Without `--resume`, lines lost to damage were named nowhere

**Found by** an independent tester (a model).

**How it showed.** After a page of the outbox was ruined, `publish` said only "The first is line 0", and left no `F.failed`.

**Cause.** A lost line's number is lost with it. Only `F.failed` placed such lines by their neighbours, and a new input drops that list.

**Fix.** The run's own error places them too.

**Test.** `TestLostLinesAreNamedByTheirNeighbours`.

**Cost.** None.
