# Root's commands locked the signer out of its folder

- **Found by:** an independent test, by a model, at `4935ae46`.
- **How it showed:** Root ran `heal add` in the signer's folder. At its next start the signer could not read `cluster.toml`.
- **Cause:** Each file that a command made or replaced belonged to its caller. That was so for new folders, the register and its index too.
- **Fix:** What root makes goes to the owner of the file that it replaces, or else of its folder. A credential that is written with `--out` stays root's.
- **Not chosen:** Running the whole command as the folder's owner, who could not read `--list` or write `--out`.
- **Tests:** `TestRootsCommandsLeaveTheFolderToItsOwner` and `TestWhatRootWritesInAServicesFolderIsThatServices`.
