# `consume --name` passed records that lay unread in a TCP socket

- **Found by:** an independent tester (a model).
- **How it showed:** With `> /dev/tcp/HOST/PORT` and a receiver that hung and then ended, `consume` exited with 0, and the position had moved.
- **Cause:** A socket counted as a pipe, whose records are taken once its queue is empty. A TCP queue empties when the other kernel acknowledges.
- **Fix:** A network socket is refused as the output of a named consumer, unless `--discard` is given. TCP shows a read only by how the other end closes.
  To learn that, `consume` would have to shut down a socket that its parent may still need, and wait for a receiver that need never close.
- **Test:** `TestANetworkSocketMovesAPositionOnlyWithDiscard` in `test`.
- **Cost:** Such a job has to change, as the changelog says.
