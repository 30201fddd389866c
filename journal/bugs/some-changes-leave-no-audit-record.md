# Open: some of an operator's changes leave no audit record

- **Found by:** reading the documents, by a model.
- **How it shows:** The trail is the same after a credential that reads every topic has been issued. Nor does it have `renew`, `authority`, `add-operator`, `move` or `salvage`.
- **Cause:** Replicas write the trail, and these commands do their work in a folder.
- **Why it is open:** No fix has been tried. Each could commit its record first, or queue it while the cluster is down.
- **Test:** `TestIssuingACredentialIsAudited` is expected to fail.
