# The simulator's sweep needed luck to reach a reply that was lost

**Found by** the project's own tests.

**How it showed.** `TestSeeds` failed with `no seed reached "write: known by receipt"`, after changes that had nothing to do with receipts. No promise was broken.

**Cause.** The test was wrong to require it. That outcome needs a lost answer and two ended sessions of one credential. It came 5 times in 3,000 seeds of 0.3.0, and 7 times in 6,000 now. Any change draws the 1,500 seeds anew.

**Fix.** A story reaches it every time, under the same oracle, and the sweep no longer requires it. The seeds and their faults are unchanged.

**Test.** `TestAGatewayLearnsFromItsOlderReceiptThatAWriteRan` (`internal/lab/sim`).

**Cost.** None.
