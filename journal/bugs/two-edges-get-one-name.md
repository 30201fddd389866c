# Open: two folders can give two edges one name

- **Found by:** reading the documents, by a model.
- **How it shows:** While no replica answers, `add-edge` from each of two copies of the folder makes `edge-1`, with a warning. Revoking one would shut out both.
- **Cause:** Without the cluster, each folder takes the next number that it knows.
- **Why it is open:** No fix has been tried. A random number would make it unlikely.
- **Test:** `TestTwoFoldersGiveTheirNewEdgesDifferentNamesInAnOutage` is expected to fail.
