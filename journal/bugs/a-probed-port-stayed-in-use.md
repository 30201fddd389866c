# A port that a local cluster had probed stayed in use

**Found by** `TestNewPortIsFreeWhileProcessesStart`, which failed once in CI.

**How it showed.** A listener could not take a port that had just been found free. The test passed 1,600 times in four processes, and failed in 41 of 6,000 new processes.

**Cause.** Before a process starts its first child, package `os` tries whether pidfds work. It does that with a child of its own, without `syscall.ForkLock`. That child held a copy of the probe's socket for a moment.

**Fix.** The first probe has `os` make that trial beforehand. None of 6,000 new processes then failed.
