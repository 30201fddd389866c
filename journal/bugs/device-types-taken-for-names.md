# Devices' types were taken for their names

**Found by** an independent tester (a model).

**How it showed.** A list with no heading and the rows `fe9a1c,gateway`, `7be02,meter` and `A3,valve` gave the names `meter` and `valve`.
A list headed `Gateway,IPv4 address` was refused if its first address had twelve characters.

**Cause.** `gateway` is a known heading. Its row was doubted only if a cell had the shape or the length of the one below.

**Fix.** The row is also doubted if it has a digit and some name below has none. Equal lengths count only with as many words.

**Tests.** `TestDoubtfulListsAreRefusedByLine` and `TestListsAsPeopleSaveThem` in `internal/ops/namelist`.

**Cost.** A list headed `Gateway,IPv4` that has a name such as `spare` needs `--column`.

**Still open.** If the first row has no digit, as in `north,gateway`, it has the same form as the heading `site,gateway`, and is taken for one.
Only giving up that heading would end this. The row is not doubted either if every type below has a digit, as in `a1,gateway`, `b22,lora2` and `c3,rtu500`.
`TestTypesAreNotTakenForNames` shows both.
