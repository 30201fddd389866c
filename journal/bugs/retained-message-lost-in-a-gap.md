# A clean MQTT subscriber missed a retained message in a gap

- **Found by:** reading the code, by a model, after the simulator's seed 238 with `-focus mqtt` had failed.
- **How it showed:** A consumer's clean session subscribed, got some records, and was told that later ones were gone. It never got the topic's retained message.
- **Cause:** The answer to a subscription's query left out a retained message that it would meet in the log. A clean session holds no records, so that one could go first. The edge asked again only if no record had been sent yet.
- **Fix:** Such a subscription is given those messages too. It keeps up to 256 KiB of them, and each takes its record's place if a read passes without that. For any more it asks again after a gap.
- **Not chosen:** Asking after every gap would have a slow subscriber go through all retained messages again and again, and fall further behind.
- **Test:** `TestARetainedMessageComesThoughItsRecordGoesAfterAnEarlierOneWasSent` in `internal/edge/mqttconn`.
- **Cost:** That memory. Those beyond it come before older records of other topics, and one that has been replaced again is left to the log.
- **Second fix:** A subscription with a position holds its records, but an age or size limit can delete one before it is read. It now asks again after a gap that begins below its first query. It leaves out the messages that it has sent, of which it remembers 4,096: `TestARetainedMessageComesThoughALimitDeletesItsRecordFromABacklog`. As ever, a session that is resumed without a SUBSCRIBE is sent no retained messages.

**Seed 238 was the oracle's fault.** It still failed after this fix. An operator had discarded the retained message a second before the SUBSCRIBE, so the topic had none.
A new one was published after the query, and fell into a gap like any other record. The oracle demanded it in place of the discarded one. It now owes nothing for that one, and fails if that one is sent.
