# A Go listener panicked after a pause during an outage

- **Found by:** an independent tester (a model).
- **How it showed:** A listener was paused past its keep-alive while its edges lost the cluster. When it woke, about half of 60 such programs died of a nil pointer in a goroutine of the library.
- **Cause:** The lookout had left its edge, and its order to hang up waited for the next `Poll`. In that `Poll` the main connection timed out, so the lookout was dropped with the order. The host kept the connection, and reported its end to a lookout that no longer existed.
- **Fix:** A lookout that is dropped hangs up whenever the host may still have its connection.
- **Test:** `TestALookoutThatIsDroppedAsItLeavesItsEdgeIsHungUp` in `internal/gateway/consumer`.
- **Cost:** None.
