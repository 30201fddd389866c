# A list of names lost the rows above a word such as "Gateways"

**Found by** an independent tester (a model).

**How it showed.** `credential revoke --list` exited 0, and six of nine devices went on writing. Footers became credentials.

**Cause.** Any cell near the top that read like a heading was taken for it, and all above it for titles.

**Fix.** A list is refused if a row above the heading may be a device, if the heading may be one, if a second heading differs, or if it has a footer. Titles that are skipped are always shown. A list that is all of one-word names, with exactly one of them above a word such as `gateway`, still reads as a title and a heading; the command shows that row.

A second tester found that this refused `name,2026` and a row with `gateway` twice, and still took a column of types for the names if the serials were hexadecimal. Only a heading that could be a device's type is doubted now, and also when a row as wide stands above it.

**Test.** `TestListsAsPeopleSaveThem`, `TestDoubtfulListsAreRefusedByLine` and `TestSkippedTitlesAreReported` in `internal/ops/namelist`.

**Cost.** Some sheets with a table of notes above the heading must be trimmed.
