# `consume` moved its position over records in a deleted file

- **Found by:** an independent tester (a model).
- **How it showed:** After logrotate had compressed its output, 3,000 of 3,100 records were in no file. With `/dev/null` the position moved too.
- **Cause:** A sync that succeeded was taken for proof of a copy.
- **Fix:** After each sync the file must still have its name and its length, or `consume` ends without a commit. A rename counts, since the file may then be compressed at any moment. Any device is treated as a terminal is.
- **Test:** `TestARotatedFileStopsConsumeBeforeThePositionMoves` and `TestTheNullDeviceMovesAPositionOnlyWithDiscard` in `test`.
- **Cost:** `consume` must be started again after a rotation. A rename shows only on Linux. What `copytruncate` drops between its copy and its cut may have been committed by then.
