# A large record for many listeners on slow links reached none

- **Found by:** an independent tester (a model).
- **How it showed:** Of 1,000 listeners at 160 kbit/s, none had a record of 256 KiB after 10 minutes. One MQTT subscriber at 500 bytes a second was cut off in the middle of a record.
- **Cause:** While others waited for memory, whoever had had an answer for 2 s was disconnected, however its bytes moved. And a write saw progress only when the kernel had room for more, which on a slow link takes over a minute.
- **Fix:** Progress is what TCP has had acknowledged. An answer that is moving after 2 s goes to a second room of 64 MiB, and stays by the rule for uploads. Letting it keep its place in the first room would have made every quick reader wait for the whole crowd.
- **Test:** `TestALargeRecordReachesACrowdOnSlowLinks` in `internal/edge/reads`, and `TestAWriteOutlastsItsTimeoutWhileBytesAreAcknowledged` in `internal/edge/polled`.
- **Cost:** Up to 64 MiB more at an edge, and one system call for each answer of over 8 KiB.
