# A signal dropped lines that `publish` had read

**Found by** an independent tester (a model).

**How it showed.** It had read 5,000 lines from a pipe. After SIGTERM it stored 4,097, gave no outcome for the rest, and ended before its 2 s were up.

**Cause.** The signal ended the queuing together with the reading.

**Fix.** For a pipe it ends only the reading. The lines already read are queued for 2 s more, and any that are left then, or at any other stop, are reported as `did_not_run`.

**Test.** `TestEveryLineThatWasReadBeforeASignalGetsAnOutcome`.

**Cost.** None.
