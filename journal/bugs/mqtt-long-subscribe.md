# A SUBSCRIBE with 65 filters was called malformed

**Found by** an independent tester (a model).

**How it showed.** The connection was closed without a SUBACK.

**Cause.** The decoder stopped at 64 filters, and took the rest for stray bytes.

**Fix.** The rest are checked and counted, and each is refused in the SUBACK.

**Test.** `TestEachFilterOfALongSubscribeIsAnswered` in `internal/edge/mqttconn`.

**Cost.** None.
