# A restore just after a worker's open fenced it

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** A worker took over a share after the backup. Its group stopped before it had answered a read, and was restored. The worker ended with "another reader has taken this share", though there was none. No record was lost, and it ran when started again.
- **Cause:** A worker [tells a lost open from a fence](consumer-stops-after-restore.md) by a commit number that followed its open. Until its first read is answered it has only the number at which the name was made, which the copy has.
- **Fix:** From format 5 the answer to an open gives the open's own number and [view](../one-cursor.md), and both clients ask by that.
- **Test:** `TestAWorkerWhoseOpenIsLostBeforeItsFirstReadIsNotFenced` in `internal/gateway/consumer`.
- **Cost:** None.
