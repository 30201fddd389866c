# `consume --name N | program` passed records that the program then failed on

Fixed for a plain pipeline on Linux 6.15 or later, and **open** for the cases below.

- **Found by:** a review of the journal (a model), and then a script on real processes.
- **How it showed:** The program read three records, and exited 1 a second later. The position had passed them.
- **Cause:** A pipe tells its writer that bytes were taken, and whether the other end is open. It does not tell an exit status.
- **Fix:** The kernel tells it. `consume` finds in `/proc` the processes whose standard input is its pipe, and the stages after them, and opens a pidfd for each. It looks before its first write, since a record can end a stage at once, and again 200 ms after the first is taken. It also looks under descriptors 10 to 19, where a shell keeps its input during `command </dev/null`, and its output during `command >file`. An independent tester (a model) lost records in both ways when there was one late look at descriptor 0, and another through a stage that spools its input to a file. It stores no position while they run. At the end it closes its output, and moves the position only if all were still running then, and all exit with 0. Without the first condition, `| cat | head -1` passed the records that `head` had left. It also closes the second descriptor that a shell leaves it in `> >(program)`.
- **Tests:** `TestAnImporterThatFailsAfterItsInputEndedLeavesThePosition` and `TestAnImporterIsJudgedThoughItsParentAwaitsConsumeFirst`. `TestAnImporterBehindAScriptThatFailsLeavesThePosition` and `TestAnImporterThatFailsOutOfSightLeavesThePosition` are expected to fail.
- **Cost:** Such a run that is killed repeats all its records, not just the last second's. `| grep` with no match needs `--discard`. A run reads every visible process's descriptors a few times for each stage, and its first record comes 200 ms later.

## What cannot be made safe

| case | why |
|---|---|
| Something else holds the pipe open: a script, `timeout`, `2>&1` | The program sees the end of its input only after `consume` has exited, so it acts only after the last moment at which `consume` can decide. Waiting is a deadlock. |
| The parent leaves the pipeline's output unread | [Waiting is a deadlock](consume-hung-awaiting-its-pipeline.md) if the parent waits for `consume`, and a parent that only pauses looks the same. |
| The reader has started `consume` | It waits for `consume`, and uses the records afterwards. |
| `--follow` | The program has no last word. Its status, when it comes, does not say which records it had dealt with. |
| The program cannot be seen, or the kernel is older | There is no status to be had. Tracing the program would give one, but changes how it runs. |

In these cases a program that will succeed and one that will fail look alike, so one rule must serve both.
Never moving the position would make every such job repeat all its records at each run, and fill the cluster's disk.
Refusing would end the documented use of pipes, also for every program that reads `consume` as its child. So they keep the rule of 200 ms, and the manual says to use a file.
