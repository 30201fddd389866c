# An old outbox with far deadlines was emptied after an upgrade

**Found by** an independent test, by a model.

**How it showed.** A gateway of 0.4.0 had queued readings with a deadline of 10 days. The upgraded cluster refused them all, and they left the outbox.

**Cause.** Format 5 refuses a deadline over 7 days ahead, since it may be of a lost history whose clock had jumped further. Only newer clients shorten theirs.

**Fix.** From format 6 on only a log that has gone back in time refuses it. Having the edge shorten old clients' deadlines was considered. That would also revive an ended deadline of a lost history.

**Tests.** `TestAnOldOutboxWithFarDeadlinesDrainsAfterTheUpgrade`, `TestAFarDeadlineIsTakenUnlessTheLogMayHaveGoneBack`.

**Cost.** A salvaged or restored group still refuses these writes.
