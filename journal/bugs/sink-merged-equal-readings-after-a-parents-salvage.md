# The sink merged equal readings after the salvage of a group that had split

- **Found by:** an independent test, by a model.
- **How it showed:** Meters reported the same value again and again. The sink was killed in a backlog from before a split, and group 0 was then salvaged. The table lacked 50 of 310 readings, and the sink exited with 0.
- **Cause:** After a salvage the sink pairs a record that it lacks with an equal row that the cluster has lost. It took a row for lost if the group that had stored it was read again, and did not give it. But the new group serves the moved gateways' rows, and was not read again.
- **Fix:** A row is judged by the group that serves its gateway's records.
- **Not chosen:** Moving the new group's place back too would read more, and would take the records that it has released for lost.
- **Test:** `TestASinkMergesNoEqualReadingsOfAGroupThatItDoesNotReadAgain`.
