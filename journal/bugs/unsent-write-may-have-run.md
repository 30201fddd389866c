# A write that never left the gateway was said to have perhaps run

**Found by** an independent test, by a model.

**How it showed.** A Go client wrote once a second, and then lost its network. Its next write ended as "may have run", and was stored when the network returned. After a pause of 5 s it would have been taken back.

**Cause.** Unsent copies were counted only for writes that went with a registration.

**Fix.** They are counted for each write. Once no copy of any write in flight has left, the writes give their numbers back, and the client confirms its session before it numbers them again.
At first a late `retry_later` just after that left the client paused for good, which a model found by reading the change.
An edge still reports dropped writes only for a registration, so within a session those may have run, which is true.

**Tests.** `TestAWriteInALiveSessionIsTakenBackIfNoCopyHasLeftTheHost`.
