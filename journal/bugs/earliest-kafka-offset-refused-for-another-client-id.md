# The earliest Kafka offset was refused for another client id

- **Found by:** an independent test, by a model.
- **How it showed:** after a discard, one id listed the earliest offset and another fetched it. The second got 5 of 105 records.
- **Cause:** the change that introduced groups' readers also had the edge remember listed offsets by client id.
- **Fix:** it remembers them by credential again.
- **Test:** `TestTheEarliestKafkaOffsetServesAnotherClientIDOfItsCredential`.
