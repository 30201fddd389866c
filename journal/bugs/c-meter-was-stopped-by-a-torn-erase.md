# A torn erase, or one decayed unit, stopped a C meter for good

- **Found by:** reading the fix for [an older state](c-meter-opened-with-an-older-state.md), by a model.
- **How it showed:** On flash with error correction, a torn erase can leave a whole sector unreadable. `hg_open` then failed in every boot. So it did for one unreadable unit anywhere in the present sector.
- **Cause:** An unreadable sector might be the newest, failing for one boot. Nothing in the readable ones said otherwise.
- **Fix:** A sector's last unit is a mark, which is programmed after the next sector's erase and before its first save. While the present sector has no mark, no other can have a newer state. And a unit that lies before a whole state hides nothing.
  Version 0.7.0 left no marks, so their absence counts only beside a pass that has an origin, which that version never saved.
- **Rejected:** A mark before the erase, which says nothing of whether the erase ended. One after the first save, which a power cut could leave out while the next boot acts on the new sector.
- **Tests:** `a_sector_that_a_torn_erase_has_made_unreadable_stops_nothing`, `an_unreadable_sector_that_version_0_7_began_brings_no_older_state_back`.
- **Cost:** One unit of each sector.

## The last save, and two cuts in a row

It still stopped if the last save decayed, or if one cut followed the mark and the next tore the repeated erase. On flash without error correction, a decayed last save silently brought the state before it back.

| option | |
|---|---|
| Open with the state before, and call the next write doubtful | Every program would have to handle a new outcome. Not built. |
| Save each state twice | It doubles the wear, and needs larger sectors than ports have. Not built. |
| **One unit of parity after each record** | Chosen. It restores any one unit, and since it is programmed last, it tells a finished save from a torn one. Version 0.7.0 steps over it: that meter and this one took six turns on one flash, and stored each of 270 readings once. |

The mark now follows the next sector's first save, so a marked sector's successor is never erased twice. If a cut leaves it out, `hg_open` programs it before anything is done.

- **Tests:** `an_unreadable_unit_loses_nothing`, `a_decayed_bit_loses_nothing`, `two_cuts_in_a_row_lose_neither_the_state_nor_the_pass`, `a_move_that_one_boot_cannot_see_is_never_undone`, `flash_without_parities_opens_and_brings_no_older_state_back`.
- **Cost:** One unit and one program for each record, and 520 bytes of code. A month's erases rose from 585 to 649.
- **What remains:** Two decayed units in the last save, or a tear of a new device's very first erase. A worn sector that takes no mark gives an older state to a boot that cannot read the next one.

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

The parity and the renewal for a jumped timer took 620 more:

| change | bytes |
|---|---|
| A post knows its number, and loops go by pointer | 204 |
| A certificate is parsed in place, and texts are compared by one function | 140 |
| The platform's calls are checked from a table | 72 |
| The connection comes first in the client | 68 |
| One loop over both lists of revocations | 56 |
| Smaller things | 108 |

A function that sets a time and asks to be woken then cost 56.
