# Unfinished Kafka requests had no limit on memory

- **Found by:** an independent test, by a model.
- **How it showed:** one consumer sent all but the last byte of a large request on each of its connections, and the edge grew by 1.2 GiB.
- **Cause:** the Kafka door gathered requests by itself, and not in the room that the other doors share.
- **Fix:** a request of over 8 KiB takes room there, until it has been answered. A whole fetch can wait for a minute, so giving the room back at its last byte would have left the same hole.
- **Test:** `TestOneConsumersUnfinishedKafkaRequestsDoNotFillAnEdge`.
- **Cost:** one more copy of each such request. A credential can have 8 MiB of them at an edge.
