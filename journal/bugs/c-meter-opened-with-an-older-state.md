# A C meter whose flash could not be read for one boot opened with an older state

- **Found by:** an independent test, by a model. No release has it.
- **How it showed:** Reads of the newest sector failed for one boot. Five of six meters stored readings twice or ran a command again.
- **Cause:** The fix for [an unreadable unit](c-meter-stopped-at-an-unreadable-unit.md) took any number of failed reads for torn units, if two scans agreed.
- **Fix:** A failed read counts as torn only if the same record's next program never began. Any other makes `hg_open` fail, unless its sector has headers and all are older than the state.
- **Test:** `flash_that_is_unreadable_for_one_boot_brings_no_older_state_back`, `an_older_sector_that_is_partly_unreadable_stops_nothing`.
- **Cost:** A scan reads bodies 16 bytes at a time, not 64. A sector that a torn erase had made wholly unreadable looked like a hidden state, which [a later fix](c-meter-was-stopped-by-a-torn-erase.md) ends. Its parity also tells a failure within the last 64 bytes of the last save from a tear.
