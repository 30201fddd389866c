# A spare that had been shut out read every record and voted

- **Found by:** an independent test, by a model.
- **How it showed:** After `heal remove`, or `replace` of its replica, a spare's folder claimed the seat of its successor at the same address. It got the log and a vote, or stopped the group with a false book. It could also revoke a gateway through an edge, tie up a free spare, and be renewed in a rotation. `credential revoke` of a spare did nothing.
- **Cause:** A spare was known by its address, and the date of its claim was its own word. No check looked at its name, and nothing revoked that.
- **Fix:** A book names each place's holder. The primary revokes every spare whose turn is over, and any revocation of a spare's name ends all its claims. See [who holds a place](../who-holds-a-place.md).
- **Cost:** One entry for each spare's end. A spare that is removed in the instant that another group seats it is shut out, and that replica is rebuilt again.
- **Test:** `TestWhateverEndsASparesTurnRevokesIt`, `TestABookBelievesASeatOnlyOfTheHolderThatItNames`, `TestAFreeSpareRefusesTheOfferOfARemovedOne`, `TestARotationRenewsNoSpareButTheOneThatWasEnrolledAtAnAddress`.
