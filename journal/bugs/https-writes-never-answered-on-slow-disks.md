# On slow disks an HTTPS write never got its reply

**Found by** an independent test, by a model.

**How it showed.** With every sync delayed by 2 s, each repeat of a write was told `retry_later`, for up to a minute. The write had long been stored.

**Cause.** A call gave up after 3 s, and its late answer was thrown away. The repeat needed a commit of its own, which took as long.

**Fix.** Unless the edge is cut off, a call waits twice as long as the slowest answer of the last minute, up to 30 s.
Keeping the late answer for the repeat was rejected: a repeat may come to another edge.

**Test.** `TestAnHTTPSRepeatGetsItsReplyThoughEveryCommitIsSlow` in `test`.

**Cost.** Within a minute of a stall, a second stall is reported later than after 3 s.
