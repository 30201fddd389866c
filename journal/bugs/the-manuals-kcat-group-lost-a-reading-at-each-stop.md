# The manual's kcat group lost a reading at almost every stop

- **Found by:** an independent test, by a model.
- **How it showed:** The manual's `kcat -G billing` was stopped ten times with SIGTERM under 200 readings a second. Nine readings were missing, with no error.
- **Cause:** kcat 1.7.1 drops a record that arrives after the signal, and commits its offset as it closes. The record was fetched, so the edge cannot know. Nothing ran the printed recipe through a stop.
- **Fix:** The manual's group is a kafka-python program that commits only what it has saved. kcat is printed without a group, and the page says why. The tests take both from the page. The `gzip` recipe lost its `--follow`, with which it made a file of every few records.
- **Rejected:** A recipe that appends to a text file. A kill can tear a line, and a reading that is cut short still looks like one.
- **Cost:** None in the product. kcat's own fault remains.
- **Tests:** `TestTheManualsKafkaGroupLosesNothingThroughStopsAndKills`, `TestTheManualsKcatPrintsEveryRecordAndMovesNoPosition`.
