# A salvage took a whole disk for a damaged one

- **Found by:** the simulator: seed 280397334 at `b491fd34`, and 280414962 with `-moves` at `977cd489`.
- **How it showed:** A whole disk was salvaged with a hole reported. No record was lost.
- **Cause:** Since `a423ce1a`, a replica whose floor lies just before a skip of commit numbers may trim the entry that skips. The salvage still required that entry.
- **Fix:** It goes by the same number as the replica does.
- **Test:** `TestAWholeDiskThatBeginsAfterASkipIsSalvagedWithoutHoles` in `internal/lab/sim` replays both seeds. Seeds shift with the code, so a later change can take them off this path.
- **Cost:** None.
