# Clock skew made a replica's own data count as a copy

- **Found by:** reading the code, by a model.
- **How it showed:** In a test, a replica that had moved counted as a damaged disk when its files were as 0.7.0 leaves them, and the clock that dated the move was ahead of its host's. A group of such replicas would have needed an operator after the upgrade.
- **Cause:** Data of 0.7.0 does not name its stay, so the time of its marker was compared with the date of the move or rebuild. Those are of two clocks.
- **Fix:** If the replica's own `moved.json` shows that it has already served in this stay, and no later version has run there, the data is this stay's. A run that finds earlier data now says so in `stay.json` at once, so that a restart cannot make it count.
- **Test:** `TestDataThatAnEarlierVersionServedFromIsNotTakenForAnEarlierStays`.
- **Cost:** None.
