# An idle upgraded group truncated new readers

**Found by** an independent test, by a model.

**How it showed.** After an upgrade from 0.4.0, a reader that paged from `cursor=0` got 410 for records that were released before it began.

**Cause.** A view gets its id only with a commit number. Until then answers look like those of format 4, and their cursors carry no acceptance.

**Fix.** The primary now commits its inherited limits just after the switch, which gives the view its id. A reader that begins before that commit may still be `truncated` once.

**Tests.** `TestAnIdleGroupGivesFullCursorsAfterItsUpgrade`.
