# Partly open: `consume --exec cat | program` moved the position though the program failed

**Found by** an independent test, by a model.

**How it showed.** The program failed, and the next run did not get its records.

**Cause.** Only the command of `--exec` was judged, and `cat` succeeds once the pipe has its output.

**Fix.** The position now passes only what has left that pipe, and a run that leaves output in it fails. A program that reads everything and then fails still loses the records. `consume` sees the same as when it succeeds.
Refusing every pipe would end that too. It was rejected because it stops each `--exec` that runs under Docker or systemd, or whose output a script collects.

**Tests.** `TestExecMovesNoPositionOverOutputThatNobodyHasRead`. `TestExecMovesNoPositionIfTheProgramBehindItsPipeFails` is expected to fail.

## Two runs that look alike

1. In `consume --name n --exec cat | sort > out`, `sort` reads everything, waits for the end of its input, and writes the file.
2. The same, but the disk is full, and `sort` fails.

The input ends only once `consume` has closed it. Until then both runs are the same, and afterwards only the shell gets the exit status of `sort`. The reader may also be on another machine, behind `ssh`.
So `consume` must move the position in both runs, or in neither. Neither is the refusal above, under which no command of `--exec` could log to a pipe.

**Checked independently, by a model:** The runs look alike, but the loss is a choice, since moving the position in neither loses nothing. Left to try: refuse a pipe by default, as `consume --name` does without `--exec`, with a flag for output that is only a log. Commands that log to a pipe would need that flag at the upgrade.
