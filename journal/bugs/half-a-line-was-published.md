# `publish` stored half a line

**Found by** an earlier review, and shown by an independent tester (a model).

**How it showed.** A producer died after `meter 8: 41`, of `meter 8: 41900`. The part was stored, and `publish` exited with 0.

**Cause.** The end of a pipe was taken for the end of a line. A reader cannot tell a writer that died from one that finished.

**Fix.** A pipe's last line without a line end is left out, and the command fails, unless `--complete` is given.

**What remains.** An input of one line under 4 KiB is taken as it is, unless `--resume` is given. That keeps `printf 'open' | publish` working.
A producer would have to write its only line in parts, and die between them.

**Test.** `TestPublishAndConsume`, in "bad input" and "resuming".

**Cost.** A script that pipes several lines and does not end the last needs `--complete`. One of the project's tests did.
