# `consume --name --since` left a record unread, and exited 0

- **Found by:** an independent tester (a model).
- **How it showed:** A service that was restarted with `--since 3s` never read a record that had grown older than that, and its position stayed.
- **Cause:** The refusal to move the position was only a note on standard error.
- **Fix:** It is an error, as it is in Go and Python.
- **Test:** `TestSinceMovesNoPositionOverUnreadRecords` in `test`, which used to require the exit status 0.
- **Cost:** Such a command now exits 1.
