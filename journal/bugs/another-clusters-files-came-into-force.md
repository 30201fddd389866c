# Files that another cluster had left on a host came into force

- **Found by:** an independent test, by a model. `standby.json` was found by reading.
- **How it showed:** A test cluster's `revoked.bin` revoked a real gateway for good, or shut out a real replica. Its `retired.json` retired a whole running group. A `standby.json` would have made a real node wait for a promotion. A replica's own old `moved.json` kept its replacement from dialling the peers in its new `node.toml`.
- **Cause:** None of those files said whose it was.
- **Fix:** Each names its owner, and another's is renamed to `NAME.foreign`, with a warning. See [whose a file is](../whose-a-file-is.md).
- **Cost:** One more file in each node's folder, `made.json`.
- **Test:** `TestNoNodeBelievesTheFilesThatAnotherClusterLeftOnItsHost`, `TestANewFoldersAddressesGoBeforeThoseOfABookThatWasLeftOnItsHost`.
