# On a full file system, the primary copied a log that was all unread

**Found by** the runs for [the reserve](../owning-the-reserve.md).

**How it showed.** Copies that freed nothing took 6 of the reserve's 16 pieces.

**Cause.** The survey asked only whether the unread records would fit in the share for kept ones, an eighth of the budget. When another program fills the file system, the whole log can be shorter than that.

**Fix.** Within a file system's reserve, the survey also says no if it has covered the whole log, and the copies would take over 97% of that.

**Test.** `TestAFullFileSystemCopiesNoLogThatIsAllUnread` in `internal/replica`.
