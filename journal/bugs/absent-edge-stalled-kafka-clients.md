# An absent edge made Kafka clients slow to start

- **Found by:** an independent test, by a model.
- **How it showed:** with one of two edges switched off, franz-go and Sarama took 21 and 32 s to get a record.
- **Cause:** the last edge also named the absent one, for the sake of the Java client. Other clients tried that address first.
- **Fix:** only a client that calls itself `apache-kafka-java` is told of it.
- **Test:** `TestOnlyKafkasJavaClientIsToldOfAnEdgeThatIsDown`. In a run by hand, the Java client 3.6 followed a restart of each of two edges within 3 s.
