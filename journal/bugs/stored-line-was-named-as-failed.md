# A stored line was named as failed

**Found by** an independent tester (a model).

**How it showed.** Two inputs of one line, `open valve 1` and `open valve 12`, waited in one outbox. The first missed its deadline and the second was stored. Every `--resume` of the second said "line 1 did not run".

**Cause.** The second line looks like the first one resumed after a cut, so both counted as line 1 of one input. A line stayed in `F.failed` even if it was then stored whole under the same number.

**Fix.** An input's first line always begins a new input. A later line that is stored whole leaves the list. A resumed run does not name the last line taken as skipped if it sends that line itself.

**Test.** `TestAStoredLineIsNotNamedForTheFailureOfAShorterOne`.

**Cost.** None.
