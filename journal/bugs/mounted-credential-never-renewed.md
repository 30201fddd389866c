# A credential that was mounted as one file never renewed

- **Found by:** an independent test, by a model.
- **Cause:** a renewal is renamed over the file, and Linux refuses that for a mount point, with `EBUSY`.
- **Options:** warn when the file is loaded, which leaves the device to be shut out all the same; or overwrite the file, which a power cut can tear.
- **Fix:** overwrite it, with the synced draft beside it as `FILE.renewal` until that is done. Both clients read the draft if the file does not parse. In a container that is made anew after the power cut the draft is gone, so mounting the folder is still the safer way.
- **Tests:** `TestACredentialThatIsMountedAsOneFileIsRenewed`, and its twin in Python.
