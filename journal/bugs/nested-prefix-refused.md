# A prefix that is nested on purpose was refused

**Found by** an independent tester (a model).

**How it showed.** Station `12` had `s/{name}/`. Its device `2` was given `s/12/{name}/`, but its device `1` was refused.

**Cause.** The register keeps prefixes, not patterns, so `sharesHead` searches a prefix for the name. It found `1` at the start of `12`.
This came with [the comparison of different patterns](prefixes-of-different-patterns-overlapped.md).

**Fix.** A place where a name is only the start of the wider prefix's name does not count, if the name also stands after that one.

**Test.** `TestAPrefixIsNestedUnderANameThatBeginsWithItsOwn` in `cmd/harrowgate`.

**Cost.** `s/{name}2/{name}/` gives device `1` the very same prefix, and so is allowed too.
