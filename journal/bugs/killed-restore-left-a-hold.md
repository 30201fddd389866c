# A killed restore left a hold of a cluster that never existed

- **Found by:** reading the code, by a model.
- **How it showed:** Each killed `restore` kept the whole archive from being pruned, until somebody deleted its hold.
- **Cause:** The hold is stored first, and the next run drew a new cluster id.
- **Fix:** The next run into that folder removes the killed run's folders, and then its holds. A run that is never repeated leaves its folder and its hold, as a rehearsal does.
- **Test:** `TestGoingBackKeepsTheArchiveFromPruningWhereverItIsKilled`.
