# Reads of the archive that never ended

- **Found by:** reading, and the simulator, once its cache no longer grew with the pipeline.
- **How it showed:** Each read needed more in the cache at once than it could keep there.

| cause | fix |
|---|---|
| A pass needed all the log between an entry and its verdicts. | A long search is remembered, and goes on from there. |
| A pass over kept records forgot its progress, unless it had found one. | It keeps that, as a pass over the log does. |
| Pages had a third of the cache, though the rest had not been used for minutes. | A share protects only what was used in the last second. |
| Several readers pushed out each other's pages between one step and the next. | A parked read holds what it has gathered, and its next request goes first. |

- **Test:** `TestAReadEndsThoughTheLogBetweenAnEntryAndItsVerdictsOutgrowsTheCache`, `TestArchiveSeeds`.
