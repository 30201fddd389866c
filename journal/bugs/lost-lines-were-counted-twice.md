# Lost lines were counted twice, and stored ones named

**Found by** a review of the output of an independent tester's (a model's) script.

**How it showed.** Damage took lines 103 to 119 of 300, and the run was killed just after it had listed them. The next said that "the last 34 of lines 103 to 300 did not run". Those lines were stored.

**Cause.** The next run added the same lines to the count again. And a loss whose end was not known yet was taken to reach the last line, though later lines were still in the outbox.

**Fix.** If a run finds such a loss while the outbox holds lines, it drops the count, and lists the stretch as "may have run".

**Test.** `TestALossThatIsReportedAgainAfterACrashNamesNoStoredLineAsNotRun`.

**Cost.** After such a crash the list says less than could be known.
