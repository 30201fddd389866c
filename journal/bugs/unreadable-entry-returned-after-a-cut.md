# An unreadable entry returned after the log had been cut

- **Found by:** the simulator, seed 750000381 at `44b6f031`. 0.5.0 stops at any read error, and does not have this bug.
- **How it showed:** After passing read errors and a truncation that failed, a replica said that its disk was whole. Opening that disk found two entries at one op, and so damage.
- **Cause:** The meta record marks segments that hold nothing after its seal, so that opening can spare their unreadable ends. Lowering the seal kept that mark. The next opening then spared a segment with a later entry, and the log went on beside it. Damage that was made final did the same, if a crash came before its cut.
- **Fix:** Whatever lowers the seal withdraws the mark. A truncation lowers it only once it knows where to cut.
- **Tests:** `TestAnUnreadableEntryDoesNotReturnAfterATruncationThatFailed` and `TestAnUnreadableEntryDoesNotReturnAfterACrashBeforeItsCut` in `internal/replica/store`.

## A truncation ended the run though the errors had passed

- **Found by:** the simulator, seed 760001974 at `44b6f031`.
- **Cause:** It went by the index, which lacks unreadable entries until the next retry. A cut could also remove the very blocks by which a retry tells that errors have passed.
- **Fix:** It reads the segment again before it gives up, and a segment that has been cut is read afresh.
- **Test:** `TestATruncationFindsItsPlaceOnceReadErrorsHavePassed`.

## The oracle

The simulator excused a reopening or a failed device on any bad disk, even a wiped one. A reopening now also needs a refused read in that run, and a failed device a moment at which no block of the store's data could be read.
