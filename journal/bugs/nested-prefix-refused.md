# A prefix that is nested on purpose is refused

**Found by** an independent tester (a model).

**How it shows.** Station `12` has `s/{name}/`. Its device `2` is given `s/12/{name}/`, but its device `1` is refused. Nothing is issued.

**Cause.** The register keeps prefixes, not patterns, so `sharesHead` searches a prefix for the name. It finds `1` at the start of `12`.
This came with [the comparison of different patterns](prefixes-of-different-patterns-overlapped.md).

**Still open.** A pattern may have the name twice, so ignoring its first place would let real overlaps through. Give the device another name.

**Test.** `TestAPrefixIsNestedUnderANameThatBeginsWithItsOwn` in `cmd/harrowgate`.
