# `init --gateways` suggested too few groups

- **Found by:** [runs on thirty machines](../thirty-machines.md#groups-of-five).
- **How it showed:** For ten million gateways and 200,000 writes/s, 0.5.0 suggests three groups. Three groups of five failed that fleet's peak twice, with waits of up to a minute.
- **Cause:** The estimate allowed more writes for a group than one carries with a site lost.
- **Fix:** It allows 250,000 a second, and so suggests the four groups and thirty edges that carried the peak.
- **Test:** `TestTenMillionGatewaysAreGivenFourGroupsAndThirtyEdges` in `internal/replica/capacity`.
