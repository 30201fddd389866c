# `add-edge` chose a port that another node had

**Found by** a test of the Python client, which failed once in CI.

**How it showed.** On a cluster of `up`, whose ports are drawn at random, `add-edge` failed with "is given twice".

**Cause.** It skipped only the binary ports of other edges.

**Fix.** It skips every address at which a node is reached.

**Test.** `TestTheNextEdgeTakesNoAddressOfAnotherNode`.
