# A salvage never told an edge that only its log knew of

- **Found by:** an independent test, by a model.
- **How it showed:** Another operator had added an edge, and no `names.bin` was left. After a salvage, the old replicas returned with that edge, and acknowledged HTTPS writes for good.
- **Cause:** The addresses that a successor visits came from the folder and from `names.bin`, and not from the directory in the log that it had just applied.
- **Fix:** They come from that too.
- **Test:** `TestASalvageVisitsAnEdgeThatOnlyItsLogKnowsOf`.
- **Cost:** None. The successor still has no folder for that edge, so remove it and add another.
