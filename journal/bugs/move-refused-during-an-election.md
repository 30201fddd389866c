# `move` was refused during an election

- **Found by:** a run of all the tests on a loaded machine.
- **How it showed:** `move` said that it needs a primary, and pointed to `replace`, while all the replicas were sound.
- **Cause:** It asked for the replicas' status once, at a moment between two views.
- **Fix:** Every command that looks for pending moves now waits up to 5 s for a primary, as `replace` did for 2 s.
- **Test:** `TestAMoveWaitsForAnElection` in `test`.
- **Cost:** While a group really has no primary, `move`, `spread`, `renew` and `replace` take up to 5 s longer.
