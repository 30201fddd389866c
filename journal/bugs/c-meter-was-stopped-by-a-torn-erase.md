# A torn erase, or one decayed unit, stopped a C meter for good

- **Found by:** reading the fix for [an older state](c-meter-opened-with-an-older-state.md), by a model.
- **How it showed:** On flash with error correction, a torn erase can leave a whole sector unreadable. `hg_open` then failed in every boot. So it did for one unreadable unit anywhere in the present sector.
- **Cause:** An unreadable sector might be the newest, failing for one boot. Nothing in the readable ones said otherwise.
- **Fix:** A sector's last unit is a mark, which is programmed after the next sector's erase and before its first save. While the present sector has no mark, no other can have a newer state. And a unit that lies before a whole state hides nothing.
  Version 0.7.0 left no marks, so their absence counts only beside a pass that has an origin, which that version never saved.
- **Rejected:** A mark before the erase, which says nothing of whether the erase ended. One after the first save, which a power cut could leave out while the next boot acts on the new sector.
- **Tests:** `a_sector_that_a_torn_erase_has_made_unreadable_stops_nothing`, `a_decayed_unit_before_the_last_save_stops_nothing`, `an_unreadable_sector_that_version_0_7_began_brings_no_older_state_back`.
- **Cost:** One unit of each sector. A decayed pass is lost as on other flash, with its ticket and the revocations that it remembered.
- **What remains:** It still stops if the last save itself decays, if the very first erase is torn, or if one cut follows the mark and the next tears the repeated erase. If a worn sector takes no mark, and the next is unreadable for a boot, that boot has an older state.

## Room for it

The fixes of this time took 420 bytes, and the core had 31 to spare. These gave them back:

| change | bytes |
|---|---|
| The saved state's fields in a table, and one function for numbers | 200 |
| Places passed by pointer | 60 |
| One function for zeros in a frame | 24 |
| A frame's sizes before its bytes, and fewer copies of cursors in loading | 36 |
| A frame owns its cursor | 76 |

Seven other orders of the client's fields gained nothing, and a function for "wake now" cost 20.
