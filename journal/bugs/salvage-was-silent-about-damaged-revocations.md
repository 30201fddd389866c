# A salvage was silent about damaged revocations

- **Found by:** an independent test, by a model.
- **How it showed:** A changed bit in `revoked.bin` cost a revocation, and `salvage` did not name the file.
- **Cause:** It reported read errors, but not wrong checksums.
- **Fix:** It sees both, and so does `restore`. Neither makes anything until it is given a sound copy with `--revoked`, or is told that there is none.
- **Rejected:** Going on whenever another sound file is at hand. That one may be older, and nothing shows what the damaged part had.
- **Test:** `TestRevocationsAroundABadSectorAreRescued`, `TestASalvageKeepsARevocationWhoseOnlyCopyIsDamaged`, `TestARestoreGoesOnWithoutDamagedRevocationsOnlyIfItIsTold`.
