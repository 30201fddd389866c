# No edge was told of a resize while a rebuilt replica led

- **Found by:** an independent test, by a model.
- **How it showed:** An edge that was down throughout a resize never found the group.
- **Cause:** Only the primary announced where the group is, and edges refuse a spare's word.
- **Fix:** Every serving replica at a new address announces.
- **Cost:** Each dials an edge that is down once a second. If all of them have been rebuilt, the edge still needs its new `node.toml`.
- **Test:** `TestAnEdgeIsToldOfAResizeWhileARebuiltReplicaLeads`.
