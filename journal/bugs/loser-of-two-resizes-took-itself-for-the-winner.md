# The loser of two resizes at once took itself for the winner

**Found by** an independent test, by a model.

**How it showed.** Its replicas logged that they had taken over, and its folder then reported no primary.

**Cause.** Both plans had one lineup number, and a new replica compared only that.

**Fix.** It also compares the time of the plan, both in its source's answers and in its own log. It exits with status 3 if that is another's.

**Tests.** `TestTheLoserOfTwoResizesAtOnceStops`.
