# One replica that could not reach the store stalled readers, or all writes

- **Found by:** an independent test, by a model.
- **How it showed:** With one of five replicas cut off, a consumer got 4,762 of 188,743 records in 60 s. If that replica led, nothing was archived, and writes stopped.
- **Cause:** A replica gave no reason until its request had failed, after 40 s, and the edge kept the reader there. Only the primary proves a volume, and nothing made it give way.
- **Fix:** A replica that a store has not answered for 2 s says so at once, and the edge asks another. A primary whose proof keeps failing steps aside, if a majority of the group has read the volume's head: after 10 s if it cannot read that itself, and otherwise after a minute.
- **Cost:** A fault that hits every replica after it has read the head moves the primary once a minute.
- **Test:** `TestAReplicaThatTheArchiveDoesNotAnswerSoonSaysSoAtOnce`, `TestAPrimaryThatAloneCannotReadTheArchiveStepsAside`.
