# A standby stayed ready after its backup had stopped, if the cluster's date was ahead

- **Found by:** a review of the code, by a model.
- **How it showed:** By reading: the lag was the operator's clock less the log's last date.
- **Cause:** That difference is negative for as long as the date was ahead.
- **Fix:** Each replica also reports for how long its log's date has stood still, by its own clock. A date in the future that has not been seen to move counts as an unknown lag.
- **Cost:** None. A backup that still gains, but lags by less than the date is ahead, is not noticed by the standby. The cluster's `status` shows it.
- **Test:** `TestAStandbyFallsBehindWhenItsBackupStopsThoughTheClustersDateWasAhead`.
