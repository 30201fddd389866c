# Two small frames from any gateway crashed an edge

- **Found by:** an independent tester (a model).
- **How it showed:** A gateway sent a submit with request number 2^63-1, and then the same with a second write. The edge panicked, and named no credential.
- **Cause:** Only a submit's first number was bounded. The edge dropped the write that was in flight, raised the first number past the bound, and asserted that the result decodes.
- **Fix:** `Submit.Check` bounds the last number too, so every run of a checked submit's writes decodes. All doors now pass through it: HTTPS and MQTT built their submits unchecked. A connection that is closed for a bad frame is logged with its credential. The other panics outside the test tools were read: they concern fixed key sizes, or a node's own log and outbox.
- **Test:** `TestRequestNumbersPastTheLastEndOnlyTheirConnection` and `TestADoorCannotPassOnASubmitThatDoesNotDecode` in `internal/edge`. The new `FuzzSubmitSequence` found the panic in under a second without the fix, and its find is kept as a seed.
- **Cost:** Two comparisons a submit.
