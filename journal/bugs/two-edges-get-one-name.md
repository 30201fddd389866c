# Two folders gave two edges one name

- **Found by:** reading the documents, by a model.
- **How it showed:** Two copies of the folder each added an edge while no replica answered, and both took the next number. Revoking one shut out both.
- **Cause:** Neither could know of the other.
- **Fix:** `add-edge` then skips a random count of numbers, so two agree once in a million times. The folder that `init` made still counts on by itself until it has changed the running cluster, since scripts that lay out a new cluster expect that.
- **Test:** `TestTwoFoldersGiveTheirNewEdgesDifferentNamesInAnOutage`.
- **Cost:** Later edges' numbers have up to seven digits.
