# A second salvage, after a split, kept records that nobody served

- **Found by:** an independent test, by a model.
- **How it showed:** A group was salvaged from a poor disk, split, and salvaged again from a better one. `salvage` said that it had that disk's records, but no reader got those of the gateways that had moved.
- **Cause:** A group serves a moved gateway's records from before its split. The new group was split from the first salvage, and lacks the better disk's.
- **Fix:** `salvage` names those records and the `export` that prints them. They are still not served.
- **Not chosen:** Serving them from the parent. The other group has later records of the same gateways, and has given their offsets out again, so readers would get them out of order. Refusing the salvage, since the better disk may be the last one.
- **Test:** `TestASalvageNamesTheRecordsThatAnEarlierOnesSplitKeepsFromReaders`.
