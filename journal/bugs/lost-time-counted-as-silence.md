# The time that a restore had lost counted as silence

- **Found by:** an independent test, by a model. No release had it.
- **How it showed:** Until `restore finish`, `gateways --silent` called a gateway silent that had written in the lost time.
- **Cause:** The answer took the lost time to end at the seam's date, which had become the survivor's.
- **Fix:** While a restore is unfinished, the lost time lasts until the clock's last jump, which the first primary makes before it serves.
- **Test:** `TestNoGatewayIsSilentInTheTimeThatAnUnfinishedRestoreHasLost`.
- **Cost:** An outage of all nodes before `restore finish` also counts as lost time.
