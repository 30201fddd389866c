# A whole replay gave a moved gateway's records out of order

- **Found by:** an independent test, by a model.
- **How it showed:** In one long run with two splits and `--keep`, `consume --from` with no times gave every record once, but some gateways' out of order, and succeeded.
- **Cause:** `Replay` gave all groups' older records before any group's log. So a child's kept records came before its parent's log from before the split.
- **Fix:** Older records come just before the log of the group that wrote them.
- **Test:** `TestAWholeReplayOfABackupThatBeganAfterASplitIsInOrder`. Without this fix it failed in one run of two.
- **Cost:** A child's checkpoint may be loaded once for each ancestor.
