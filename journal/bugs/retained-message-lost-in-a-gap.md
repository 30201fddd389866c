# Open: a clean MQTT subscriber can miss a retained message in a gap

- **Found by:** the simulator, at seed 238 with `-focus mqtt`. It has not been seen on real processes.
- **How it shows:** A consumer's clean session subscribes, gets some records, and is told that later ones were gone. It never gets the topic's retained message.
- **Cause:** The answer to a subscription's query leaves out a retained message that it will meet in the log. A clean session holds no records, so that one can go first. `recallMissed` asks again only if no record has been sent yet.
- **Why it is open:** Asking after every gap would send retained messages before older records, and repeat some. They need merging with the records by commit number, which has not been tried.
- **Test:** `TestARetainedMessageComesThoughItsRecordGoesAfterAnEarlierOneWasSent`, which is expected to fail.
