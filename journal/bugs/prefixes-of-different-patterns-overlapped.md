# Prefixes from different patterns overlapped

**Found by** an independent tester (a model).

**How it showed.** `credential issue` gave `B/1` the prefix `y/{name}/data/` although `B` had `y/{name}/`.

**Cause.** Two prefixes were compared only if one pattern gave both.

**Fix.** They are compared whenever the same text comes before each name. `y/B/{name}/` is still allowed beside `B`'s `y/{name}/`,
since it spells out whose topics it lies under.

**Test.** `TestPrefixesFromPatternsThatBeginAlikeAreKeptApart` in `cmd/harrowgate`.

**Cost.** None.
