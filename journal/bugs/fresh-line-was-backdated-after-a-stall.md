# A fresh line was backdated after a stall

**Found by** an independent tester (a model), by reading the code. A test confirmed it.

**How it showed.** `publish` stopped reading a pipe for a minute while its queue was full. The next line came an hour later, and its deadline counted from a minute before it came, so it could be refused as late.

**Cause.** The first read after a stall was always taken to have waited in the pipe for all of that stall.

**Fix.** When the stall ends, `publish` polls its input. If nothing is there, what comes next is timed from its read.

**Test.** `TestALineThatComesAfterAStallIsNotBackdated`.

**Cost.** One more system call for each read of a stream.
