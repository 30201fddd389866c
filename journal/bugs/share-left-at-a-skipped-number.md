# A share's reader was left at a commit number that the log had skipped

- **Found by:** the simulator, once splits ran after an upgrade. About one seed in 30 failed with `-focus split,upgrade`, mostly before any split.
- **How it showed:** After a start of all replicas in format 4, a worker that was behind was told that its position was from a lost history. One with its own cursor stopped, and one that went by its name got records again. In format 5 the view's id lets it read on, but a commit of that place is refused, and a worker that goes by its name took it for stored.
- **Wrong guess:** That cursors from format 4 did not survive the switch. The refused numbers were all round in hex.
- **Cause:** A share's answer ends with its stripe, so that all shares read the next stripe at one replica. The last stripe before a skip ends inside that skip.
- **Fix:** The answer is not cut at a number that the log has skipped.
- **Test:** `TestNoAnswerLeavesAShareAtANumberThatTheLogHasSkipped` in `internal/replica/logread`.
