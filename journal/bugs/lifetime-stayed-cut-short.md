# A lifetime that an authority's end had cut short stayed short

- **Found by:** reading the code, by a model.
- **How it showed:** Renewals and reissues under the next authority kept the shorter lifetime.
- **Cause:** The register had only the lifetime that the certificate got.
- **Fix:** It also has the one that was asked for.
- **Test:** `TestALifetimeThatTheAuthorityCutShortIsWholeUnderTheNext`.
