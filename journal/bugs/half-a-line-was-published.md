# `publish` stored half a line

**Found by** an earlier review, and shown by an independent tester (a model).

**How it showed.** A producer died after `meter 8: 41`, of `meter 8: 41900`. The part was stored, and `publish` exited with 0.

**Cause.** The end of a pipe was taken for the end of a line. A reader cannot tell a writer that died from one that finished.

**Fix.** A pipe's last line without a line end is left out, and the command fails, unless `--complete` is given.

That holds for an only line too, which at first was let through if it was short: `open valve 1` may be the start of `open valve 12`.
The producer's exit status cannot decide it, since the producer may be gone before `publish` starts.

**Test.** `TestPublishAndConsume`, in "bad input" and "resuming".

**Cost.** A script that does not end the last line that it pipes needs `--complete`, also for `printf open`. No manual showed that form.
