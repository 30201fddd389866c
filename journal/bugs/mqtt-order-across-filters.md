# An MQTT client with two filters got waiting commands out of order

**Found by** an independent tester (a model).

**How it showed.** The commands open, close, open, close waited on two topics. A client with a filter for each got both opens and then both closes, so the last that it sees need not be the last that was sent.

**Cause.** Each filter is a reader of its own, and nothing merged their records.

**Fix.** A record is held until every other subscription has passed its commit number. A reader that waits for records does not say how far it has got, so its read is replaced by one that is answered at once. A filter in a later SUBSCRIBE cannot be waited for, and one that has not begun to read after 5 s no longer is, since a full disk may be unable to make its position.

**Test.** `TestWaitingCommandsKeepTheirOrderAcrossMQTTFilters` in `test`.

**Cost.** For each batch of records, up to two more reads for each other filter of the connection. One filter costs nothing more.
