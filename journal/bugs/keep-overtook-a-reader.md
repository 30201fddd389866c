# `--keep` overtook a reader of its backup

- **Found by:** an independent test, by a model. `backup verify` once offered no time, and a replay once failed.
- **Cause:** Both read the catalog once. With a short `--keep`, the writer deleted what that catalog listed before they had read it. `verify` rightly called none of that damage, but had then read no time that was whole. That order of events gives both symptoms; the runs that first showed them were not kept.
- **Fix:** Both begin again with the new catalog, up to three times. A replay that has already given records cannot, and its error names `--keep`.
- **Tests:** `TestVerifyBeginsAgainIfKeepOvertakesIt`, `TestAReplayBeginsAgainIfKeepOvertakesItsStart`, `TestAReplayThatKeepOvertakesLaterSaysSo`.
