# A salvage was silent about damaged revocations

- **Found by:** an independent test, by a model.
- **How it showed:** A changed bit in `revoked.bin` cost a revocation, and `salvage` did not name the file.
- **Cause:** It reported read errors, but not wrong checksums.
- **Fix:** It reports both.
- **Test:** `TestRevocationsAroundABadSectorAreRescued`.
- **Still open:** A revocation whose only copy is destroyed is lost. `TestASalvageKeepsARevocationWhoseOnlyCopyIsDamaged` is expected to fail. Left to try: also read the copies that the old edges keep.
