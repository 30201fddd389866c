# An old outbox with far deadlines was emptied after an upgrade

**Found by** an independent test, by a model.

**How it showed.** A gateway of 0.4.0 had queued readings with a deadline of 10 days. The upgraded cluster refused them all, and they left the outbox.

**Cause.** Format 5 refuses a deadline over 7 days ahead, since it may be of a lost history whose clock had jumped further. Only newer clients shorten theirs.

**Fix.** From format 6 on only a log that has gone back in time, or counted a jump of its clock, refuses it. Taking it after a jump too was tried, and let it run late after a long outage. Having the edge shorten old clients' deadlines was considered. That would also revive an ended deadline of a lost history.

**Tests.** `TestAnOldOutboxWithFarDeadlinesDrainsAfterTheUpgrade`, `TestAFarDeadlineIsTakenUnlessTheLogMayHaveGoneBack`, `TestAFarDeadlineIsRefusedAfterAJump`.

**Cost.** A salvaged or restored group still refuses these writes, and so does one that has lost count of the time since it left format 4. An upgrade from 0.4.0 with a stop does that: the first test then had all 100 readings refused. Only an upgrade by way of 0.5.0 keeps them.

**Still open.** An old client's deadline that lies up to 7 days beyond a jump looks like one that was set after it, as in 0.5.0: `TestAJumpEndsAnOldClientsDeadlineThatLiesJustBeyondIt`. Format 4 counts no jumps, so a further one can outlast those. Either runs late only if the wall clocks understate the outage by over 10 days.
