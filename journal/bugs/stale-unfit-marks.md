# After a path had healed, an unreachable primary kept the lead for minutes

- **Found by:** an independent tester (a model).
- **How it showed:** The edges' network dropped large packets until the lead had gone round all replicas, and healed. When the edges then lost the last primary, writes stopped for 281 s. It came with the fix for paths that lose large packets.
- **Cause:** Edges went on calling the other replicas unfit for five minutes, so the primary found nobody to give way to.
- **Fix:** An edge that has heard no primary for 2 s withdraws all such marks.
- **Test:** `TestAPrimaryThatNoEdgeHearsGivesWayToAReplicaThatWasUnfit` in `internal/lab/sim`.
- **Cost:** That handover takes up to 2 s longer than it does without marks.
- **Since then** a mark also ends when [the path passes its tests](../half-working-paths.md), within 32 s of its healing.
