# A brief read error destroyed an intact backlog

**Found by** an independent tester (a model), in the fix for an unreadable page. No release had it.

**How it showed.** Reads of an outbox gave `EIO` for 0.3 s while it drained. As few as 48 of 20,000 lines were stored; the rest were reported as lost and removed. One run panicked.

**Cause.** Three failed reads with no pause made a page count as zeros, and the search for the next sound write did that to every page.
A commit that met damage also moved the queue's start to the next sound write, past writes that were to stay.
The place of the next read then lay before the start, which was the panic. Zeros that pass did the same.

**Fix.** A failed read is an error: the client stops and the file keeps everything. Only opening an outbox can give up on pages: those which fail for 10 s
while a root is written, synced and read back every half second. A commit keeps the damaged stretch in which the oldest remaining write lies.

**Tests.** `TestAReadErrorInAnOpenOutboxIsNotTakenForDamage`, `TestAReadErrorThatPassesLosesNothingAtTheStart`, `TestRemovingWritesBesideDamageThatPassesKeepsTheRest`.

**Cost.** Opening reads the backlog once more, and takes 10 s with a bad page. A page that fails for those 10 s on a working disk cannot be told from a dead one:
its writes are reported as lost even if it would have come back.

The rule at first [allowed only 16 pages](many-unreadable-pages-stranded-the-outbox.md).
