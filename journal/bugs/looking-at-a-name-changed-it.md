# Looking at a name made its position, and ended its worker

**Found by** an independent test, by a model.

**How it showed.** `consume --name NEW --after C > /dev/null` said that the position had not moved, and made it at C. A look at a share ended the share's worker.

**Cause.** For a terminal or `/dev/null`, `consume` left out only the commits. It still opened the position.

**Fix.** It asks where the position stands with an advance to 0, which changes nothing, and then reads without a name. For a share it marks the advance by a value of `made`. The log treats that as any fenced advance, and only the answer differs.

**Tests.** `TestLookingAtANameChangesNothing`.
