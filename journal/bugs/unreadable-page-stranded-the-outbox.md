# One unreadable page stranded a whole outbox

**Found by** an independent tester (a model).

**How it showed.** With `EIO` from the first page, of which there is a copy, or from one in the backlog, none of 1,000 lines was sent.

**Cause.** Only wrong bytes counted as damage, and any failed read stopped the client.

**Fix.** An unreadable root is mended from its copy. A page of writes that stays unreadable while the outbox is opened is lost like one that reads as zeros;
[brief-read-error-destroyed-a-backlog.md](brief-read-error-destroyed-a-backlog.md) has the rule.

**Test.** `TestAnUnreadablePageLosesOnlyItsOwnWrites`.

**Cost.** That entry has the costs.
