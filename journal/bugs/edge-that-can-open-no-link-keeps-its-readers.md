# An edge that could open no new connection kept its readers waiting

- **Found by:** the simulator: `-focus any,any`, seed 200239750 at `93ae9730`.
- **How it showed:** An MQTT subscriber got nothing for two minutes, and its unread records kept the disk full.
- **Cause:** The simulator cut an edge off during a resize, and left the links that it already had to the new replicas. So its writes and barriers passed, and it did not count as cut off.
  Each connection for reading failed, and it tried again every 50 ms without telling the reader.
- **Fix:** After 10 s of such failures with no answer between them, it tells readers to go elsewhere. The simulator's fault stays as it is, since a firewall can do the same.
- **Test:** `TestAnEdgeThatCanOpenNoLinkForReadingSendsItsReadersElsewhere` in `internal/edge/reads`, which fails without the fix. The seed passes too.
- **Second fix:** An answer on the link that brings new records ended the count, though that link was older than the fault. So readers of older records stayed. Now only a newer link, or an answer to such a read, ends it: `TestAnEdgeThatKeepsOnlyItsFeedSendsReadersOfOlderRecordsElsewhere`.
- **Wrong guess:** That the simulated door had dropped a refusal of the read. It did ignore those, and no longer does, but the seed failed all the same.
