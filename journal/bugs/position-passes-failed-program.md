# `consume --name N | program` passed records that the program then failed on

Fixed, by refusing the pipe and adding `--exec`.

- **How it showed:** The program read three records, and exited 1 a second later. The position had passed them.
- **Cause:** A pipe tells its writer that bytes were taken, and whether the other end is open. It does not tell an exit status.
- **The first fix, now removed:** `consume` searched `/proc` for the processes behind its pipe, and awaited their statuses through pidfds. That took 470 lines and Linux 6.15. It could not see past a wrapper, `2>&1`, another user or `--follow`, where it guessed success after 200 ms. It is in `c38d5cd4`.
- **Fix:** `consume` starts the program itself, for each batch, and is told its status. A named `consume` into a pipe or a socket is refused before its first record, unless `--discard` is given.
- **Tests:** `TestANamedConsumeIntoAPipeIsRefusedBeforeItsFirstRecord`, `TestExecMovesThePositionOnlyIfItsCommandReadsAllAndSucceeds`, `TestExecKeepsTheBatchesThatSucceededBeforeAFailure` and `TestTheCommandOfExecGetsWholeRecordsHoweverConsumeEnds`.
- **Cost:** Scripts that pipe a named `consume` must change. Each batch starts two processes, and is written to a temporary file.

## How the command gets its input

These were reasoned, not timed.

| option | "read it all" is known by | why not |
|---|---|---|
| A pipe that `consume` writes to | Keeping the reading end, and finding it empty afterwards | If `consume` is killed during a large batch, the command reads half a record and an ordinary end of input, and imports that. |
| A file as standard input | The shared file offset | `/dev/stdin` opens the file anew on Linux, so `sqlite3` or `jq . /dev/stdin` would seem to have read nothing. |
| **A pipe that `cat` fills from a file** | As the first | Chosen. `cat` outlives `consume`, in a process group of its own. |
