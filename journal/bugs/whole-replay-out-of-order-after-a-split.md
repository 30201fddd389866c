# A whole replay gives a moved gateway's records out of order

- **Found by:** an independent test, by a model.
- **How it showed:** In one long run with two splits and `--keep`, `consume --from` with no times gave every record once, but some gateways' out of order, and succeeded.
- **Cause, by reading:** `Replay` gives all groups' older records before any group's log. So a child's kept records come before its parent's log from before the split.
- **Fix to try:** It is open, and none has been tried. For each group in turn, give the older records that it wrote, from its own copy and its descendants', and then its log. It is not enough to give each copy's older records just before its own log: a child can hold records that are older than its parent's log.
- **Test:** None shows it yet. `TestAWholeReplayOfABackupThatBeganAfterASplitIsInOrder` checks the order, but meets [a refusal](whole-replay-refused-after-a-split.md) first.
