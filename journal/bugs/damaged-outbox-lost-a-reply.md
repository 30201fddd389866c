# After damage to its outbox, a gateway was told that a write ran, with no commit number

- **Found by:** an independent test, by a model.
- **How it showed:** A gateway that was killed often, and whose outbox was damaged between runs, got `ReplyLost` for a few writes.
- **Cause:** The save that ends a session went to only one of the outbox's two roots. The client then closed the session, and the cluster dropped its replies. If that root was lost, the next run asked after the same writes, and got only a receipt.
  The simulator's oracle excused this, since those writes had been reported once already.
- **Fix:** A save that finishes a session goes to both roots. The oracle's excuse is gone.
- **Not explained:** The report speaks of one flipped bit, and has no script. A single bit is always corrected (`TestNoFlippedBitChangesAnything`), so it cannot undo a save. `promisecheck` gives one gateway both flipped bits and lost pages, which may be what was seen.
- **Test:** `TestALostPageOfTheOutboxLosesNoReply`.
- **Cost:** One more page and sync when a session ends and no other begins.
