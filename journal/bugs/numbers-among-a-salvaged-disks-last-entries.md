# The cluster refused its own numbers among a salvaged disk's last entries

- **Found by:** an independent test, by a model, with meters writing as the replicas died.
- **How it showed:**
  1. `consume --last` and `GET /v1/last` answered `retry_later` for good, for each topic whose newest record was among those entries.
  2. A Kafka client that had never met the old cluster could not resume at an offset among them. With its defaults, kcat jumped to the end.
- **Cause:** The old cluster may have given those numbers to other records, so a bare one is refused. The edge fetched a newest record by its bare number, and a Kafka offset is one.
- **Fix, of the first:** At that refusal the edge reads on from the place that it offers, which has a view.
- **Fix, of the second:** Both histories may have given out the offset, and the fetch has nothing else. But the log knows what each credential has fetched from it. If that covers the offset, the client gets `CORRUPT_MESSAGE` once, at which no client skips, and then reads on from there. Any other offset is refused as before.
- **Not chosen:** Accepting such an offset without an error. One worker's fetch would let another, which holds the old cluster's offset, skip records in silence. Giving those records other offsets would be exact, but the manual has programs key their rows by offset. Those entries were nearly always committed and read in the old cluster too, so they would be billed twice.
- **Cost:** One more read, of those entries alone, for such a newest record. A Kafka client that has missed nothing gets one error.
- **Tests:** `TestTheNewestRecordIsServedThoughItIsAmongASalvagedDisksLastEntries`. `TestAKafkaClientResumesAmongASalvagedDisksLastEntries`.
