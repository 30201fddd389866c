# Commands that ran side by side undid each other

**Found by** an independent tester (a model).

**How it showed.** Two `salvage`, `move` or `replace --host` commands both succeeded, and `cluster.toml` kept the change of one.

**Cause.** Each loaded the file, worked for seconds, and saved the whole of it.

**Fix.** A command that changes the folder locks `authority/`, and loads the file under that lock. `credential revoke` does not wait for it: it only appends, and may be urgent.

**Tests.** `TestCommandsSideBySideUndoNothingOfEachOther`.

**Cost.** Such commands, `credential issue` among them, run one at a time.
