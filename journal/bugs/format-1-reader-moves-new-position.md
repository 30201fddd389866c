# A reader that had opened in format 1 could move a position that was made anew

- **Found by:** a review of the journal (a model), and then a script on real processes.
- **How it showed:** A consumer ran through an upgrade from format 1. Its position was deleted and made again, and its next commit moved the new one.
- **Cause:** Format 1 does not say when a position was made, so its commits named none.
- **Fix:** The Go and Python consumers name the end of the log at which they first caught up. Their position is no newer than that.
- **Test:** `TestAPositionOfFormat1IsNamedByWhenItsReaderCaughtUp` in `internal/gateway/consumer`.
- **Cost:** None. A reader that has never caught up still names none.

**Since 0.5.0.** No client is served in format 1, and the test is deleted.
