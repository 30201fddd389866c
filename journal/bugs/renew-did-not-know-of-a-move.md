# `renew` did not know of another operator's move

**Found by** reading the code, by a model.

**How it showed.** It renewed a replica that had yet to move, and the primary then refused the take-over.

**Cause.** It asked the cluster only if its own folder had a move.

**Fix.** It also asks if the directory has a move of that replica.

**Test.** `TestRenewKnowsOfAnotherOperatorsMove`.
