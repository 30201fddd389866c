# A listener waited for its keep-alive if both its edges froze

- **Found by:** an independent tester (a model).
- **How it showed:** With three edges, a command did not come through the sound one for 3.5 minutes.
- **Cause:** A frozen edge looks like a lack of records, and the listener watched only two. A third TLS connection would have cost too much data.
- **Fix:** A gateway [registers at three edges](../waking-listeners.md) without TLS, and any of them wakes it. Python keeps three TLS connections. A Go listener in format 4 is as it was.
- **Test:** `TestAListenerWhoseTwoEdgesFreezeIsWokenByAThird`, `TestNoTwoEdgesDelayACommandByFiveSeconds` and `TestAListenerHearsACommandThoughAnyTwoOfItsEdgesAreFrozen`.
- **Cost:** A command takes one more round trip of the gateway's link.
