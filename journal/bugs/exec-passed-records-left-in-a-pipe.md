# Partly open: `consume --exec cat | program` moved the position though the program failed

**Found by** an independent test, by a model.

**How it showed.** The program failed, and the next run did not get its records.

**Cause.** Only the command of `--exec` was judged, and `cat` succeeds once the pipe has its output.

**Fix.** The position now passes only what has left that pipe, and a run that leaves output in it fails.
A named `--exec` is also refused at its start if standard output is a pipe or a socket, and standard error is not of the same kind. That is a pipeline typed at a terminal, or run with its errors in a file or in systemd's journal.

**What remains.** Where both are pipes, a program that reads everything and then fails still loses the records. Two ways to end that were rejected:

- Refuse every pipe unless a flag is given. At the upgrade that stops each `--exec` under Docker or systemd, or whose output a script collects, and so devices that follow their commands as the manual says. The manual of 0.5.0 already warned against the pipeline.
- Fail once the command writes to the pipe. A loader that prints a line, as `psql` does, would then store its batch again at every restart.

A third was built and undone. It refused if `/proc` showed that only standard output is some process's standard input. An independent test, by a model, found that this stops services under runit, whose logger looks the same.

**Tests.** `TestExecRefusesToFeedAPipeline` and `TestExecMovesNoPositionOverOutputThatNobodyHasRead`. `TestExecMovesNoPositionIfTheProgramBehindItsPipeFails` is expected to fail.

## Two runs that look alike

1. In `consume --name n --exec cat | sort > out`, `sort` reads everything, waits for the end of its input, and writes the file.
2. The same, but the disk is full, and `sort` fails.

The input ends only once `consume` has closed it. Until then both runs are the same, and afterwards only the shell gets the exit status of `sort`. The reader may also be on another machine, behind `ssh`.
So `consume` must move the position in both runs, or in neither. Neither is the refusal above, under which no command of `--exec` could log to a pipe.

**Checked independently, by a model:** The runs look alike, but the loss is a choice, since moving the position in neither loses nothing. Its suggestion, which is the first of the two above: refuse a pipe by default, as `consume --name` does without `--exec`, with a flag for output that is only a log. Commands that log to a pipe would need that flag at the upgrade.
