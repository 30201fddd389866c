# A replay passed a span that was given up

- **Found by:** reading the code, by a model.
- **How it showed:** After `archive give-up`, `consume --from` failed at the lost object, with no way on. Once `--keep` had deleted the older checkpoints, it left the span out and exited with 0.
- **Cause:** A replay read the list of volumes, and not the state's holes. An older checkpoint knows neither.
- **Fix:** The catalog lists the entries that are given up. A replay stops there, and goes on with `--skip-released`. It reads a damaged object's sound blocks through their volume.
- **Cost:** One more key in the catalog, which 0.7.0 ignores.
- **Test:** `TestAReplayTellsOfASpanThatIsGivenUpAndCanGoOn`.
