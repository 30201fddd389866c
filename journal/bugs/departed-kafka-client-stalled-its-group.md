# A Kafka client that stopped while it joined stalled its group

- **Found by:** a trial of a rolling upgrade, by the model that fixed it.
- **How it showed:** kcat was restarted just after an edge, and then got nothing for 45 s.
- **Cause:** the old process had sent a join, and ended before the answer. It stayed a member until its session ran out, and the group waited for it.
- **Fix:** the edge watches the connection while a join waits. If that closes, a member that has not been told its id is removed.
- **Test:** `TestAKafkaClientThatGoesAwayWhileItJoinsIsNoMember`.
