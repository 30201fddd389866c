# A Python call that raised `TypeError` stored its write

**Found by** an independent test, by a model.

**How it showed.** `publish(..., timeout="5")` raised `TypeError`, and the record was stored.

**Cause.** The timeout was first used after the write had been queued.

**Fix.** It is checked with the other arguments.

**Tests.** `test_a_bad_timeout_stores_nothing`.
