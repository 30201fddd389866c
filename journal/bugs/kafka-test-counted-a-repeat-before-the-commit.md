# A test took an uncommitted Kafka record's repeat for a committed one's

- **Found by:** `TestStockKafkaGroupsGetAllThatRemainsAfterALoss`, once, on a busy machine.
- **How it showed:** a franz-go group got `UNKNOWN_MEMBER_ID`, and "got a committed record again".
- **Cause:** the test. An edge that stalls for 2 s loses its consumer groups, and has forgotten their members when it gets them back. franz-go commits every 5 s, so it then reads its record again, as at least once allows. The test looked for a repeat in all that the group had ever printed.
- **How that was shown:** each of three edges was paused for 6 s, in its own run, just after two groups had printed the record. Each group printed it twice, with that error, in exactly one run. No member that started after the commit printed it.
- **Fix:** the test looks at what the member that starts after the commit gets. So does `TestStockKafkaGroupsGetNoCommittedRecordAgainAfterARestart`.
