# `publish --tag 004411` stored tag 2313

**Found by** an independent tester (a model).

**How it showed.** A padded tag was read as octal, and `--tag 0` tagged no line. Both exited with 0.

**Cause.** The flag library guesses the base, and 0 stood for "not given".

**Fix.** The flag is decimal, and refuses 0. A tag that would overflow stops the run.

**Test.** `TestPublishAndConsume`, in "tags are decimal".

**Cost.** `--tag 0x10` is refused.
