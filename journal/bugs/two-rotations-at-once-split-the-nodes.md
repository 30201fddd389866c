# Two rotations at once each won some nodes

- **Found by:** an independent test, by a model.
- **How it showed:** Two operators ran `authority rotate` at once, from two copies of the folder. Neither could then go on.
- **Cause:** Each gave all nodes its new authority at the same time, and a node takes only one.
- **Fix:** A rotation begins at the first replica that answers, and ends there if that has taken another.
- **Test:** `TestARotationThatAnotherHasOvertakenChangesNoNode`.
