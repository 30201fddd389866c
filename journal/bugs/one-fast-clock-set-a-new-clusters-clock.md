# One fast wall clock set a new cluster's clock

- **Found by:** the simulator, seed 740009934 at `d92fed45`.
- **How it showed:** A new cluster's expiry clock began 19 hours ahead, with one wrong wall clock of five. Nothing had been written yet.
- **Cause:** A primary takes the latest time that the median of all wall clocks could be. The first one led at once, having read too few of them.
- **Fix:** It waits up to a second while the unread clocks could change the median.
- **Test:** `TestANewClustersPrimaryWaitsForTheWallClocksThatDecideTheMedian`.
