# An idle device did not confirm a command whose log was read late

**Found by** an independent test, by a model.

**How it showed.** With `consume --follow --exec H | logger`, a command stayed pending, and ran twice after a kill. No release had this.

**Cause.** A commit that waited for the pipe was tried again only at the next batch.

**Fix.** It is tried again every 50 ms.

**Tests.** `TestAnIdleDeviceConfirmsItsCommandOnceItsLogHasBeenRead`.
