# A Go client deadlocked after its process had been frozen

- **Found by:** an independent test, by a model, before any release had the fault.
- **How it showed:** Programs on two processors were stopped for 33 s with a reply on its way. 27 of 40 never wrote again.
- **Cause:** Replies had just been moved to the poller's goroutine. Closing the last socket waited for that goroutine while it held the lock that a reply needs to open a new socket.
- **Fix:** It lets go of the lock first. Then none of 40 hung.
- **Test:** `TestClosingTheLastSocketDoesNotHoldItsSetWhileAReplyIsServed`.
