# An MQTT client with two filters gets waiting commands out of order

**Found by** an independent tester (a model).

**How it showed.** The commands open, close, open, close waited on two topics. A client with a filter for each got both opens and then both closes, so the last that it sees need not be the last that was sent.

**Cause.** Each filter is a reader of its own, and nothing merges their records.

**Fix.** Open. No code was tried. A merge must hold each record until every other reader has passed its commit number, and a reader that waits for records does not say how far it has got. One filter that covers both topics keeps the order.

**Test.** `TestWaitingCommandsKeepTheirOrderAcrossMQTTFilters` in `test` is expected to fail.
