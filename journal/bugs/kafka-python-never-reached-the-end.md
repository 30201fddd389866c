# kafka-python 2.3 never reached `end_offsets`

- **Found by:** an independent test, by a model.
- **How it showed:** a job that polls until `position` reaches the end got all records, and never ended.
- **Cause:** only an empty batch takes a client to the latest offset, and no release of kafka-python was sent any.
- **Fix:** a client that is known to be 2.2 or later gets them. Only 2.3 was run.
- **Still open:** older releases, and a later one with both `api_version` and `client_id` set, fetch as clients do that cannot read such a batch.
- **Test:** `TestANewKafkaPythonIsMovedOnInAPartitionWithoutRecords`.
