# Only 16,384 consumers' names outlasted a restore

- **Found by:** reading the code, by a model.
- **How it showed:** With more names, `names.bin` lacked the oldest, and `restore finish` asked for `--without-names`.
- **Cause:** The names were sorted while writes waited, so their number was kept small.
- **Fix:** They are only listed while writes wait, and sorted afterwards. The limit is now 64 MiB, about half a million names, which a backup can fetch in one answer. Beyond it the finish still fails.
- **Test:** `TestASalvageBringsBackTwentyThousandNames`.
- **Cost:** With over 10,000 names, saves are 10 µs a name apart, in place of 100 ms.
