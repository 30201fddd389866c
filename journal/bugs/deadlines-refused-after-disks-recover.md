# Deadlines were refused long after the disks had recovered

**Found by** an independent test, by a model.

**How it showed.** After three stalls of large writes, small writes with a deadline of 2 s were refused as "commits are slow" for tens of seconds, though commits took 3 ms.

**Cause.** The primary's allowance for slow entries lasted a minute, unless an entry of about the same size committed quickly.

**Fix.** A quick commit of any size ends it, once no commit has been slow for 3 s.

**Test.** `TestSmallWritesKeepTheirDeadlinesSoonAfterLargeOnesHaveStalled`, in the simulator.

**Cost.** On a link that is slow only for large entries, those that come over 3 s apart lose the allowance, and so [can cause elections](missed-deadlines-hold-up-other-writers.md) more often.
