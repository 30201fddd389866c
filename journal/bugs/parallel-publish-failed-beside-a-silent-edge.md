# `publish --parallel` failed beside one silent edge

**Found by** an independent tester (a model).

**How it showed.** With one of two edges frozen, `--parallel 64` published nothing.

**Cause.** Its clients connected one after another within one 10 s, and half of them first waited on that edge.

**Fix.** They connect 64 at a time, each with its own 10 s.

**Test.** `TestAParallelRunConnectsBesideASilentEdge`.

**Cost.** None.
