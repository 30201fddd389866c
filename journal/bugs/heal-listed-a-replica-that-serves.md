# `heal` listed a host as lost after its replica had moved back

- **Found by:** an independent test, by a model.
- **How it showed:** The manual says to erase each replica that `heal` lists on its old host. The list kept a rebuild after the replica had returned there.
- **Cause:** It showed each replica's latest seat, whatever had followed.
- **Fix:** A seat is left out once a move or a replacement has followed it, or while a move is under way.
- **Cost:** None.
- **Test:** `TestWhateverEndsASparesTurnRevokesIt`.
