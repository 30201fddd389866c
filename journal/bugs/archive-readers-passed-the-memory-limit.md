# Readers of the archive took a replica past its memory limit

- **Found by:** an independent test, by a model.
- **How it showed:** Under a limit of 512 MiB, twelve consumers of a backlog of 900 MiB took replicas to between 535 and 609 MiB.
- **Cause:** The cache was always 256 MiB, with 64 more under way.
- **Fix:** It takes an eighth of the memory that the replica can use at its start, from 16 to 256 MiB. The same load then peaked at 423 MiB, in one run.
- **Cost:** Below 2 GiB a replica reads less far ahead. A full `table_memory` comes on top of that figure.
- **Test:** `TestTheArchivesCacheLeavesRoomForTheRestOfASmallReplica` checks only the sizes.
