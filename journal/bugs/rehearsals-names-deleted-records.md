# A rehearsal's `names.bin` deleted unread records after a salvage

- **Found by:** an independent test, by a model.
- **How it showed:** A replica moved onto a host that had run a rehearsal with a short `--max-age`. A later salvage from that replica took the rehearsal's retention, and deleted an unread record.
- **Cause:** A replica kept the file with the higher commit number, and a rehearsal's numbers are 60 days ahead. Neither it nor the salvage looked at the history that the file names.
- **Fix:** A replica replaces another history's file. A salvage or a restore uses only files of the old cluster, its ancestors and its real successors, and lists the others. During an unfinished restore a replica cannot tell a rehearsal's file from that of an earlier successor, which an operator may have put there. It takes the consumers from such a file, since those can only keep records, but neither its limits nor its word that no consumer is missing.
- **Second fix:** Those consumers then kept records in the real successor. A rehearsal's `made.json` now says that it is one, and its replicas write that into `names.bin`, so a successor takes no consumer from such a file: `TestASuccessorTakesNoConsumerFromARehearsalOnItsHosts`. A list of known rehearsals in the successor's folder would have missed those of other operators, and all promotions. A file of 0.7.0, or of a replica that was replaced during the rehearsal, does not say, and its consumers still count.
- **Cost:** A salvage leaves out the file of an earlier successor that its folder does not know of. `restore finish --names` still takes its consumers.
- **Test:** `TestARehearsalsNamesAndLimitsCountNowhere`.
