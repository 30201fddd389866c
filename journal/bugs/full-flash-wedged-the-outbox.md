# A full flash and one refused line wedged an outbox

**Found by** an independent tester (a model).

**How it showed.** An outage filled the flash, and one stored line was then late. About 100 of 5,000 lines were stored, and no later run got further.

**Cause.** `F.failed` has to be written before the outbox forgets a line. There was no room, and only forgetting lines would make any.

**Fix.** `publish` makes `F.spare` in advance. On a full disk the list is written there in place, and it moves to `F.failed` once there is room.
A list too long for its 512 bytes ends in one run that "may have run". If the disk is full before the spare is first made, the lines still wait for room.

**Test.** `TestFailedLinesAreListedEvenOnAFullDisk`.

**Cost.** One more file beside each outbox.
