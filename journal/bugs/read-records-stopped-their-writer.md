# Records that had been read stopped their writer

**Found by** an independent tester (a model).

**How it showed.** On a file system far smaller than the budget, one unread command had the main writer refused for good.

**Cause.** Read records were kept for a quarter of the budget unless the disk was full, and the command is copied forward only once they go. Their writer was refused as a holder first, so the disk never became full.

**Fix.** While it refuses holders, the primary sets the bytes that are kept to 0, with the existing command. It sets them back afterwards.

**Test.** `TestRecordsThatHaveBeenReadDoNotStopTheirWriter` (`internal/replica`).

**Cost.** Records that every named consumer has read go at the first refusal, and not only once the disk is full. On such a file system the writer is still refused for a moment each time it fills. No format change.
