# `publish` took lines from its pipe and gave them no outcome

**Found by** an independent test, by a model.

**How it showed.** With `--expires`, a run that could not connect had emptied its pipe, and said nothing of the 100 lines. After a line that was too long, the 90 lines behind it were gone too.

**Cause.** Only one way out of the command drained what had been read ahead. A run that stopped could also leave half a line in the pipe, which the next run took for a record.

**Fix.** Once the pipe is being read there is one way out, which gives `did_not_run` to every line that no client was given. The stream first reads on to the next line end, for up to a second. Credentials and the outbox are opened before anything is read.

**Tests.** `TestEachLineThatPublishTakesFromAPipeGetsAnOutcome`.
