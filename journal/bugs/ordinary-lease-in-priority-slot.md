# An ordinary credential leased a slot that is kept for priority ones

**Found by** an independent tester (a model).

**How it showed.** 127 ordinary leases in a table of 128, whose limit for them is 126.

**Cause.** At the limit, any lease that had run out could be replaced, even one that was beyond the limit.

**Fix.** An ordinary credential gets a lease only if enough have run out for it to fit under the limit, and those all end. Merely refusing it would starve it for good, since nothing else ends a lease that has run out.

**Test.** `TestALapsedPriorityLeaseGivesNoOrdinaryCredentialItsSlot` and the model test (`session`).

**Cost.** Format 4. One such registration may look at, and end, as many leases as a 64th of the table.
