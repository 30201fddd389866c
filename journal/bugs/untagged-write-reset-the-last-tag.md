# An untagged write made `LastTag` 0

**Found by** an independent tester (a model).

**How it showed.** A gateway published one alarm without a tag, and restarted. The documented loop then stored all its readings again.

**Cause.** Both outboxes and the client kept the tag of the newest write, even 0, which means none.

**Fix.** They keep the newest tag that is not 0, as the cluster does. An outbox in which an older version has already lost it cannot be mended: ask `LastAppliedTag`.

**Test.** `TestLastTagPassesOverUntaggedWrites`.

**Cost.** None.
