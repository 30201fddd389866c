# A look-up that half failed replaced the addresses that worked

- **Found by:** an independent test, by a model, at `4935ae46`.
- **How it showed:** Hosts had A and AAAA records, and only IPv4 worked. The name server failed the A questions. After a rolling restart writes stopped.
- **Cause:** Go's resolver returns what it has got, with no error, if only one of its questions fails.
- **Fix:** If an answer lacks a family that the name had, that family is asked for alone. The old addresses stay if that fails, and go if there are none.
- **Not chosen:** `StrictErrors`, which would fail every look-up at a name server that never answers AAAA. Keeping a family for ever: the Go client tries IPv4 first, so a host that had given that up would always cost a timeout.
- **Test:** `TestALookUpThatHalfFailsKeepsTheOtherFamilysAddresses`.
- **Cost:** One more question for each look-up while that lasts.
