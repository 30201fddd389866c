# `consume --exec` held a record until every group had spoken

**Found by** an independent test, by a model.

**How it showed.** On two groups, with a keep-alive of 5 minutes, an alarm had not reached its command after 40 s.

**Cause.** Records were handed over when all groups had caught up, or when a later batch came. There was no timer.

**Fix.** They are also handed over once no batch has come for 50 ms.

**Tests.** `TestExecHoldsNoRecordBackForAnIdleGroup`.
