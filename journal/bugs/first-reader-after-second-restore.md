# Just after a second restore, a reader was told to resume too late

**Found by** an independent tester (a model).

**How it showed.** As [after any second restore](second-restore-skipped-records.md) from a newer copy, but only for a reader that was answered in the first moment after the start.

**Cause.** A replica serves reads once it has applied the skip. The skip's branches come in a later entry, and until then the answer left them out.

**Fix.** A replica also counts the starts that it knows of and has yet to see in the log. It has its peers' starts from when they connect. Making the reader wait for the entry was rejected: a backup may know a start that the primary never logs.
The other marks of a restore have no such gap. MQTT packet ids, holds and names are acted on only by commands, which the log orders after the marks.

**Test.** `TestTheFirstReaderAfterASecondRestoreIsToldWhatItShares` (`internal/replica`).

**Cost.** None. No format change.

**Since format 5.** The list of starts and this test are deleted. A cursor names its view, and a bare number is judged by what [each salvage records](second-salvage-skipped-records.md). See [going back in time](../going-back-in-time.md).
