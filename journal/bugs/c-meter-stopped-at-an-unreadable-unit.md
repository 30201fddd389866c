# One unreadable unit of flash stopped a C meter for good

- **Found by:** an independent test, by a model.
- **How it showed:** On flash with error correction, a unit that a power cut has torn cannot be read. `hg_open` then failed in every boot.
- **Cause:** The scan gave up at any failed read, and nothing ever erased the unit.
- **Fix:** Such a unit counts as torn. The first rule for that [took too much for torn](c-meter-opened-with-an-older-state.md).
- **Test:** `a_half_charged_cell_doubles_nothing_however_it_reads`, `a_read_that_fails_in_passing_brings_no_older_state_back`.
- **Cost:** A read that fails is tried twice.
