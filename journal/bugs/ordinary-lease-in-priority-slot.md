# An ordinary credential leased a slot that is kept for priority ones

**Found by** an independent tester (a model).

**How it showed.** 127 ordinary leases in a table of 128, whose limit for them is 126.

**Cause.** At the limit, any lease that had run out could be replaced, even one that was beyond the limit.

**Fix.** A session notes whether its credential has priority. Beyond the limit, an ordinary credential passes over as many lapsed priority leases as the surplus, and replaces the next. A first fix ended the whole surplus instead. `TestEtcdEverythingExpiresTogether`, which allows one eviction for each newcomer, caught that.

**Test.** `TestALapsedPriorityLeaseGivesNoOrdinaryCredentialItsSlot` and the model test (`session`).

**Cost.** Format 4. One such registration may look at as many leases as a 64th of the table.
