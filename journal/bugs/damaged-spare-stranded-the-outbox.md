# A damaged spare file stranded an outbox

**Found by** an independent tester (a model), in the fix for a full flash. No release had it.

**How it showed.** With `F.spare` erased or unreadable, `publish` exited 1 and sent nothing, though no line had failed. In a read-only folder it failed too.

**Cause.** Whatever the file held was taken for the list of failed lines, and any trouble with it was fatal.

**Fix.** The file is one byte shorter while it holds a list. A damaged one that held none is replaced, and the run goes on even if that fails.
If it held one, every line so far is listed as "may have run", and the run goes on too. `F.failed` is removed only if it exists.

**Test.** `TestADamagedSpareFileStrandsNothingAndHidesNoFailure`.

**Cost.** None.
