# An interrupted `add-edge` left an edge that never started

- **Found by:** reading the code, by a model.
- **How it showed:** A rerun took another number, and the first stayed in the directory.
- **Cause:** The number was reserved before anything was saved.
- **Fix:** The intent is saved first, and a rerun for the same host goes on with it.
- **Test:** `TestAnAddEdgeThatIsRunAgainUsesTheNumberThatItReserved`.
