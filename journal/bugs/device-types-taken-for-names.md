# Devices' types were taken for their names

**Found by** an independent tester (a model).

**How it showed.** A list with no heading and the rows `fe9a1c,gateway`, `7be02,meter` and `A3,valve` gave the names `meter` and `valve`.
A list headed `Gateway,IPv4 address` was refused if its first address had twelve characters.

**Cause.** `gateway` is a known heading. Its row was doubted only if a cell had the shape or the length of the one below.

**Fix.** `north,gateway` has the same form as `site,gateway`, so a test by digits left gaps. The row is now doubted unless all its other cells are usual headings, such as `site` or `serial no`. One such cell is not enough, since a device's row can have one too, as in `north,gateway,customer`. Equal lengths count only with as many words.

**Tests.** `TestTypesAreNotTakenForNames`, `TestDoubtfulListsAreRefusedByLine` and `TestListsAsPeopleSaveThem` in `internal/ops/namelist`.

**Cost.** A list headed `Gateway,kW` or `Gateway,Site,kW` needs `--column`. The documented heading `name` is never doubted.
