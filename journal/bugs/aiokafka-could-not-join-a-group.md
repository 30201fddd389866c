# aiokafka could not join a consumer group

- **Found by:** an independent test, by a model.
- **How it showed:** the edge closed each connection on which aiokafka 0.10 tried to join, so it read nothing.
- **Cause:** that client infers a release of Kafka from the versions of other requests. It then sends JoinGroup 5 and SyncGroup 3, which an edge does not list because it has no static members.
- **Fix:** an edge answers those two, and still does not list them. A join with a `group.instance.id` closes the connection, as before.
- **Test:** `TestAKafkaMemberCanJoinInTheVersionsThatAiokafkaSends`, and `TestPythonsKafkaClientsThatSeekOverALossSkipNothing` with aiokafka itself.
