# Two power cuts left a C meter with two sectors no state

- **Found by:** an independent test, by a model.
- **How it showed:** One cut left a weak cell in a sector's first state. The next boot read it well, erased the other sector to save again, and was cut too. The third read it badly, and stored its readings again.
- **Cause:** A sector became the present one as soon as its first state read well. The new save in `hg_open` made the erase likely.
- **Fix:** That save goes on with the pass, so a state that is alone in its sector is of a save that never ended. It is loaded, since 0.7.0 may have acted on it, but the sector before stays the present one. Requiring three sectors, or larger ones, would have broken ports that follow the README.
- **Test:** `cuts_in_two_boots_in_a_row_leave_a_state`.
- **Cost:** One more erase after such a cut.
- **The pass** could still be lost, with its ticket and revocations, if the first cut fell in that record. A sector now becomes the present one only once the pass has its [parity](c-meter-was-stopped-by-a-torn-erase.md#the-last-save-and-two-cuts-in-a-row): `two_cuts_in_a_row_lose_neither_the_state_nor_the_pass`.
