# Records that had been read kept a disk full

**Found by** an independent test, by a model.

**How it showed.** With four million gateways, writes resumed 15 to 32 s after a consumer had read enough. With three million and a consumer that kept up, the disks filled, and writes were refused for seconds.

**Cause.** The floor rose only after a pass over all topics, of at most 2,048 with each entry.

**Fix.** The primary [paces the sweep, and clears the oldest log without it](../freeing-log-with-many-topics.md).

**Tests.** `TestAFullDiskIsFreedWithoutAPassOverAllTopics` and `TestRecordsThatAreReadAtOnceNeverFillADiskOfManyTopics`. Half of the simulator's seeds clear their logs, however few topics they have.

**Cost.** Two commands in format 8. On a disk that is over half full, writes pay for the quicker passes. A step of clearing holds up applying for some tens of milliseconds.
