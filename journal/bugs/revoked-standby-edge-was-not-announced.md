# Clients were not told of a standby's revoked edge

- **Found by:** an independent test, by a model.
- **How it showed:** `credential revoke edge-100 --allow-unknown` succeeded, and clients went on accepting that certificate.
- **Cause:** The command left out edges whose numbers were above those that its folder knew.
- **Fix:** It announces every edge that it revokes.
- **Tests:** `TestAClientRefusesARevokedEdgeThatTheFolderDoesNotList`.
