# The test of a backlogged link could hang

**Found by** a run of all the tests on a loaded machine, once.

**How it showed.** `TestBackloggedLinkIsReadAgain` waited for answers until its time ran out.

**Cause.** By reading, since it did not repeat: the test was wrong. A replica drops a batch for a view that it does not lead, and an edge sends it again when it hears of the next.
The test plays an edge, but sent its batches once, without waiting to be told that the replica leads, and took no notice of a change of view.

**Fix.** The test waits for that word, and begins again if the view ends. All eight batches must still be answered on one link, in one view.

**Test.** It still fails if the replica never reads the link again.

**Cost.** None.
