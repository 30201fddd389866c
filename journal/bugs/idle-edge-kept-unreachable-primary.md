# An idle edge kept in place a primary that no batch reached

**Found by** an independent tester (a model).

**How it showed.** The primary lost large packets from every edge. With one spare edge, no write passed for 60 s.

**Cause.** Only an edge with a stuck batch calls its path unfit, and any one link that was not called so counted as reaching the primary.

**First fix.** A replica was in doubt once an edge had complained for 8 s and no other had brought a batch of over 1,500 bytes since. Writes waited 12 s. If the fault was one edge's own, each replica led in turn.

**Fix.** Every edge [tests its paths with large packets](../half-working-paths.md), so an idle one knows too. The doubt is gone.

**Test.** `TestAnIdleEdgeFindsThatItsPathLosesLargePacketsAndThatItHasHealed`.
