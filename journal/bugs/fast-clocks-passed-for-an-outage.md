# Fast clocks passed for a long outage

- **Found by:** reading the code, by a model.
- **How it showed:** All nodes started with fast clocks, or the clocks went fast for a second time, and the backup died before they were corrected. `restore --until` took a time that the date had leapt over, and silently lacked later writes.
- **Cause:** Only a step forward counted as a doubtful leap. An outage of all nodes did not, nor a step over dates that the log had shown before.
- **Fix:** An outage counts too. So does that step, unless the earlier dates are known to have gone by.
- **Cost:** After an outage of all nodes of 10 s or more, the times within it are refused for as long as it lasted. The time just before it gives the same state.
- **What remains is a limit:** `--until` goes by the replicas' dates. A run with fast clocks and a later run with right ones can store the very same bytes, so no restore can cut the one by real time and not miscut the other.
- **Test:** `TestNoTimeIsOfferedThatFastClocksMayHaveLeaptOver`.
