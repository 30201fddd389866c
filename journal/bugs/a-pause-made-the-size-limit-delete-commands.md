# A pause of all replicas made the size limit delete commands that fitted

**Found by** an independent test, by a model.

**How it showed.** While the primary copied 44 small commands out of the way of `--max-size`, all replicas were frozen for 7 s. Afterwards 41 of the commands were gone.

**Cause.** The primary gives spared records up when the keeper has gained nothing for 5 s. It measured that by the clock, so a pause, or any stall of commits, looked like records that do not fit.

**Fix.** It looks only between the keeper's steps, and counts at most a second from one look to the next. So it gives up only after the keeper has had five chances.

**Test.** `TestAPauseIsNotTakenForCommandsThatDoNotFit`.

**Cost.** If each step takes over a second, the log stays over its limit for five steps.
