# A write that was reported as lost was then stored

**Found by** an independent tester (a model).

**How it showed.** A page read as zeros for one run, which was killed. Its 17 lines were named as not run, and the next run stored them.

**Cause.** The loss was reported before anything durable recorded it.

**Fix.** A commit first records how many of the oldest writes are lost. The next client reports those again, and never sends them.

**Test.** `TestAWriteThatWasReportedLostIsNotSentWhenItsPageComesBack`.

**Cost.** One commit for each stretch of lost writes. The state has a new section, which older versions ignore.
