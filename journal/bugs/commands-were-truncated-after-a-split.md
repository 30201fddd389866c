# Readers of commands were `truncated` after a split, with nothing lost

**Found by** an independent test, by a model.

**How it showed.** Once the new group had released some log, a cursor on `commands/` got 410, and `consume --since --until` failed. Group 0 still served every command.

**Cause.** The new group releases its unused copies of commands at once. The ledger counted that as a loss for any reader before them.

**Fix.** The search for losses asks `wire.Ownership`, and leaves out the topics of which the group serves no record. Reads do so at once. Logged commands, such as opening a position, do so from format 6 on.

**Tests.** `TestAChildsCopiesOfCommandsAreNoLossToAnyReader`.
