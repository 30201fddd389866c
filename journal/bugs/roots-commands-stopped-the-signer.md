# Root's commands locked the signer out of its folder

- **Found by:** an independent test, by a model, at `4935ae46`.
- **How it showed:** Root ran `heal add` in the signer's folder. At its next start the signer could not read `cluster.toml`.
- **Cause:** Each file that a command made or replaced belonged to its caller. That was so for new folders, the register and its index too.
- **Fix:** A file that is replaced keeps its owner. What root makes within a cluster's folder goes to the owner of its `authority/`.
- **The first fix** gave a new file to the owner of whatever folder it was in. An independent test, by a model, showed that this gave away a backup's secret key and a restored cluster's `admin.pem`.
- **Not chosen:** Running the whole command as the folder's owner, who could not read `--list` or write `--out`.
- **Tests:** `TestRootsCommandsLeaveTheFolderToItsOwner` and `TestRootGivesAwayOnlyWhatItMakesInAnotherUsersCluster`.
