# A salvage left out the log's first entry

- **Found by:** the simulator, once it started the successors that it made.
- **How it showed:** After a salvage one replica never became whole, or never rejoined.
- **Cause:** The survivor's checkpoint followed an entry without commit numbers, and nothing had been released. The salvage copied entries before a checkpoint only if they had numbers above the floor, and a replica keeps every entry until its floor has moved.
- **Fix:** With a floor of 0, `salvage/transplant.go` copies the whole log.
- **Test:** `TestASalvageKeepsTheEntriesBeforeACheckpointWithoutNumbers` in `internal/lab/sim`.
