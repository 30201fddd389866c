# Reads of the archive that never ended

- **Found by:** reading, and the simulator.
- **How it showed:** A pass needed all the log between an entry and its verdicts in the cache at once. And in seed 48 of `archive,readers`, a read's pages kept pushing each other out, while two thirds of the cache had not been used for minutes.
- **Fix:** A long search for verdicts is remembered, and goes on from there. Of the cache's three parts that are over their share, the one that has gone unused for longest gives way. The simulator's cache no longer grows with its pipeline.
- **Test:** `TestAReadEndsThoughTheLogBetweenAnEntryAndItsVerdictsOutgrowsTheCache`, `TestArchiveSeeds`.
