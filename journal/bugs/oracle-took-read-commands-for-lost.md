# The simulator took confirmed fleet commands for lost after a salvage

- **Found by:** the simulator, with seed 840036258 at `78469861`, alone among the first 30,000 of a sweep.
- **How it showed:** "A successor has lost record … from before its salvage, though the restore is unfinished."
- **Cause:** A mistake of the oracle. It allows a record to vanish if the parent had released it, but looked for that only among ordinary writes. The 16 records that vanished were fleet commands. All were below the floor of the first reading, and their valves had confirmed them.
- **Fix:** The same rule now covers both kinds: the record must be below that floor, and read. For a fleet command, its valve's position in the parent must have passed it.
- **Tests:** The seed passes with that change. The planted bug "an unfinished restore releases records" is still caught.
