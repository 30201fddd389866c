# A salvage did not name a damaged `revoked.bin` beside an unknown cluster's

**Found by** an independent test, by a model, before any release had the refusal of unknown clusters' files.

**How it showed.** The salvage named only the unknown file, and asked for `--revoked FILE`. That flag also answers for damage, so a gateway that only the damaged file had revoked wrote again, and nobody had been told.

**Fix.** The damage is named first.

**Test.** `TestASalvageNamesADamagedBlocklistBesideAnUnknownOne`.
