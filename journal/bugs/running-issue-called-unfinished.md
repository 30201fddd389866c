# A running `credential issue --follow` was reported as unfinished

- **Found by:** an independent tester (a model).
- **How it showed:** Other commands on the same folder warned that it "has not finished", and advised issuing the names again or revoking them.
- **Cause:** The register looks the same whether the command was killed or is still running.
- **Fix:** The warning is given only if no other command has the folder's lock, and the register is read again under that lock.
- **Test:** `TestAnIssueThatFailsLeavesNoHoldThatCannotBeEnded`.
- **Cost:** A true warning is left to a later command while any other is changing the folder.
