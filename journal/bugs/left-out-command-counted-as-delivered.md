# A command that a device left out was counted as delivered

**Found by** an independent test, by a model.

**How it showed.** A fleet command expired while `consume --exec` ran the one before it. `consume` said that it was left out, and `command status` said `delivered`. The same followed `Stale()` in a Go or Python program, and a `--since` that passed a command which an earlier `--limit` run had fetched.

**Cause.** The client counted a whole batch as handed over when `Next` returned, with all the commit numbers that it spanned. Nothing that happened later could reach the commit. An HTTPS caller had no way to say that it had skipped a command.

**Fix.** `Stale()` is how every later holder decides to drop a command, so it now tells the consumer, and the next commit names the command. So does the stretch that `since` passes over. `PUT /v1/positions` takes `skipped`. From format 6 on, an edge also logs what a gateway's HTTPS read passes over with `since`, which costs that read a commit.
In Go, `Stale()` now goes by the consumer's steady clock, so a wall clock that is set ahead no longer ends a command early.

**Tests.** `test/command_fates_test.go`, and `test_a_command_that_the_program_passes_over_is_not_delivered` in Python.

**Cost.** A program that acts on a command, and asks `Stale()` only afterwards and too late, makes it `may_have_had`.
