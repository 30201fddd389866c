# A share that was killed in mid-write spoilt a record of another share

**Found by** an independent test, by a model.

**How it showed.** Four `consume --share` appended to one file, and three were killed and started again. All ended with status 0, and one record had no line of its own.

**Cause.** SIGKILL can cut a write short. The next write of a running share then continued the unfinished line, and that share committed it. Only a starting `consume` looked for an unfinished line.

**Fix.** After each write, `consume` reads the byte before it. If that ends no line, it says so and writes those records again.
A lock around "look, then write" would avoid the repeat, but a frozen share would then stop all the others, and its own successor.

**Cost.** Four more system calls for each write of up to 256 KiB.

**Test.** `TestAShareThatIsKilledInMidLineSpoilsNoRecordOfAnother`.
