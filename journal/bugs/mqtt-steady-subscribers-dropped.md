# MQTT subscribers that read all they were sent were dropped

**Found by** an independent tester (a model).

**How it showed.** 349 of 400 that acknowledged five messages a second were closed after a burst, and 149 of 500 quick ones during 4 s without a quorum.

**Cause.** An answer held memory while the edge itself waited for a PUBACK or a check, and only bytes on the socket counted as progress. The read side also forgot how much it had already dropped, and so dropped too many.

**Fix.** Such records are given back, and read again in small answers once the wait is over. Counting the wait as progress would not do, since the room for slow readers fills too. Only a write that is stuck for a second ends the connection. Answers that are leaving count as freed.

**Test.** `TestRecordsThatAreGivenBackAreReadAgainOnceTheClientHasRoom` in `internal/edge/mqttconn`. `TestNoMoreReadersAreDroppedWhileThoseThatWereAreLeaving` in `internal/edge/reads`.

**Cost.** Some records are read twice while memory is short.
