# `consume --name N | program` waited for ever, and said nothing

- **Found by:** an independent tester (a model), in the [wait for a pipeline's programs](position-passes-failed-program.md). No release had it.
- **How it showed:** `runuser -u U -- consume --name N | runuser -u U -- sort` never ended. Nor did a parent that waited for `consume` before it read over 64 KiB from the next stage.
- **Cause:** A wrapper whose descriptors could not be read was taken not to hold the pipe. And the wait had no limit, though a program can itself be held up by whoever waits for `consume`.
- **Fix:** `consume` does not wait if the pipe came down to it through a process that it cannot inspect. It stops waiting, and says so, if a program's output is a full pipe to one of its own ancestors and nothing is written for `--timeout`. Any other wait is announced after `--timeout`, and fails after 360 times that, leaving the position.
- **Tests:** `TestConsumeEndsBehindAWrapperThatItCannotInspect`, `TestConsumeEndsIfItsParentReadsTheNextStageOnlyAfterwards` and `TestTheWaitForAProgramThatOutlivesItsInputEnds`.
- **Cost:** In the first two cases the position moves without the program's status, as it did in 0.3.0. A program that needs over an hour after its input has ended needs a longer `--timeout`, or its records repeat.

**Since 0.5.0.** `consume --name` refuses a pipe, and [`--exec`](position-passes-failed-program.md) runs the program instead. The code that watched pipelines is deleted, and so are the tests named here.
