# Some of an operator's changes left no audit record

- **Found by:** reading the documents, by a model.
- **How it showed:** The trail was the same after a credential that reads every topic had been issued. Nor did it have `renew`, `authority`, `add-operator`, `move` or `salvage`.
- **Cause:** Replicas write the trail, and these commands do their work in a folder.
- **Fix:** Each stores its record in the folder before it acts, and commits it afterwards. If the cluster is down, a later command or the signer does. Committing first was rejected, since these commands must work in an outage.
- **Tests:** `TestCommandsThatWorkInTheFolderAreAudited`, and the last step of `TestASuccessorFromAnOldCopyOfTheFolderKeepsEnrolledNames`.
- **Cost:** One commit for each command.
