# An old outbox with far deadlines was emptied after an upgrade

**Found by** an independent test, by a model.

**How it showed.** A gateway of 0.4.0 had queued readings with a deadline of 10 days. The upgraded cluster refused them all, and they left the outbox.

**Cause.** Format 5 refuses a deadline over 7 days ahead, since it may be of a lost history whose clock had jumped further. Only newer clients shorten theirs.

**Fix.** From format 6 on only a log that has gone back in time, or counted a jump of its clock, refuses it. Taking it after a jump too was tried, and let it run late after a long outage. Having the edge shorten old clients' deadlines was considered. That would also revive an ended deadline of a lost history.

The bug came back when the upgrade from 0.4.0 began to need a stop, which makes the clock jump. That was first blamed on the jump's ending every deadline. An independent review, by a model, showed otherwise: after the same stop, 100 of 100 readings with deadlines of 6 days were stored, and none with 10 days.
A log that comes straight to format 6 now notes that one jump is due to its upgrade, and takes far deadlines until the next. Leaving that jump uncounted, as format 4 did, was considered. It would put the expiry clock and later commit numbers 10 days ahead.

**Tests.** `TestAFarDeadlineIsTakenAfterTheUpgradesJumpAlone`, `TestAnOldOutboxWithFarDeadlinesDrainsAfterTheUpgrade`, `TestAFarDeadlineIsTakenUnlessTheLogMayHaveGoneBack`, `TestAFarDeadlineIsRefusedAfterAJump`.

**Cost.** A salvaged or restored group still refuses these writes, and so does one that has lost count of the time since it left format 4.

**Still open.** An old client's deadline that lies up to 7 days beyond a jump looks like one that was set after it, as in 0.5.0: `TestAJumpEndsAnOldClientsDeadlineThatLiesJustBeyondIt`. Format 4 counts no jumps, so a further one can outlast those, and the upgrade's own. Either runs late only if the wall clocks understate the outage by over 10 days.
