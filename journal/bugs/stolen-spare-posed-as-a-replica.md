# A stolen spare could pose as a replica to commands and backups

- **Found by:** reading.
- **How it showed:** Any spare, a removed one too, could claim a seat and answer at a replica's address. Commands and the backup took its word, and a rotation renewed its certificate. With no replica or edge in reach, its word at its own address was enough.
- **Cause:** Only nodes checked a claim, against their books.
- **Fix:** An operator's connection takes a claim only if `cluster.toml`, an edge or a replica that has been believed has moved that replica to the spare's certified address. Spares alone are believed if most of the group agree, each from its own machine, since one host may hold several.
- **Cost:** If every replica was rebuilt, no edge answers and most replicas are down, a folder that never saved the moves does not find the rest. A spare that once had the seat is believed as a revoked replica is.
- **Test:** `TestASpareThatClaimsASeatByItselfGetsNothing`.
