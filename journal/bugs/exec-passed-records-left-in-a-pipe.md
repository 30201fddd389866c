# `consume --exec cat | program` moved the position though the program failed

**Found by** an independent test, by a model.

**How it showed.** The program failed, and the next run did not get its records.

**Cause.** Only the command of `--exec` was judged, and `cat` succeeds once the pipe has its output. `program` learns that its input has ended only when `consume` exits, and only the shell gets its exit status. So `consume` cannot tell a run that succeeds from one that fails, and must move the position in both or in neither.

**Fix.** In neither. If standard output is a pipe, the command gets a pipe of `consume`'s own in its place. A run that writes to it fails, and the position stays. Standard error remains for logs, so the way out needs no flag.

**Cost.** Under Docker, a loader that prints a line, as `psql` does, stops after its first batch until its output is sent to standard error. It stores that batch again at each start until then. The error names the remedy.

**Sockets.** Node.js and ksh make their pipes of sockets, and a program behind two of those lost records in the same way. systemd names its own socket in `$JOURNAL_STREAM`, so now only that one counts as a log, and any other as a pipe. Under another supervisor that collects logs through sockets, a command that prints must use standard error. `TestExecMovesNoPositionOverOutputThatAProgramReadFromASocketAndLost` shows it.

**Rejected:**

- Refuse every pipe unless a flag is given. At the upgrade that stops every `--exec` under Docker or systemd, also those that print nothing.
- Take a pipe for a log if standard error is a pipe too, and wait only until it has been read. 0.6.0 did that, and `2>&1` or Docker reopened the loss. It stayed the rule for two sockets in 0.7.0, since systemd collects a log in that way.
- Refuse if `/proc` shows that only standard output is some process's standard input. That was built and undone: runit's logger looks the same.
- Pass the output on, and fail afterwards. The program would get the batch at each attempt, and one that had ended would kill `consume` before it could say why.

**Tests.** `TestExecMovesNoPositionIfItsCommandPrintsToAPipe`, `TestExecGoesOnUnderAPipeIfItsCommandPrintsNothingThere` and `TestExecMovesNoPositionOverOutputThatNobodyHasRead`.
