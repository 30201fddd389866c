# `consume` handed over commands after their expiry

**Found by** an independent tester (a model).

**How it showed.** A gateway's `consume` wrote 200 commands that lived for 4 s into a pipe that nobody read for 8 s. 135,354 bytes of them entered the pipe after the expiry. With `--exec`, a program that was slow over one command then read others that had expired.

**Cause.** Expiry was judged for up to 256 KiB of lines at once, before one blocking write or one run of the program.

**Fix.** A command that will expire is handed over alone, and is judged once all earlier records have been taken. With `--exec` it has a run of its own. A pipe must be empty, and is enlarged if the line needs that. Writing whenever the pipe has room was rejected: it keeps the letter of the promise, but leaves 64 KiB of commands to expire in the pipe.

**Tests.** `TestNoCommandExpiresBehindAnotherInThePipeOfConsume` and `TestNoCommandExpiresBehindAnotherInTheInputOfExec` in `test`.

**Cost.** For each command that will expire, `--exec` starts a process and commits, and a pipe waits for its reader. Other records go in batches as before.
