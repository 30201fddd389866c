# Open: a second salvage frees the names that were enrolled at the first successor

- **Found by:** an independent test, by a model.
- **How it shows:** A device enrols at a salvaged cluster, and the parent is then salvaged again. Another key of the factory can enrol under that name. A promotion without the old folder did the same once.
- **Cause:** A salvage takes an earlier successor's register, but not its `signed.db` and `seen.db`, which have the factory keys and the renewals.
- **Why it is open:** No fix has been tried.
- **Test:** `TestASecondSalvageKeepsANameThatWasEnrolledAtTheFirstSuccessor` is expected to fail.
