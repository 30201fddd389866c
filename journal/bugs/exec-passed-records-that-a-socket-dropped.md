# `consume --exec` passed records that a socket had dropped

- **Found by:** an independent test, by a model.
- **How it showed:** The output of `consume --name n --exec cat` was a Unix socket, as under Node's `spawn`. Its reader ended without reading, and the position passed all 100 records.
- **Cause:** The position waits until the output is empty. A socket also empties when its reader closes it.
- **Fix:** A socket that has been reset counts as unread.
- **Test:** `TestExecMovesNoPositionOverOutputThatASocketHasDropped`.
