# Thinned dials shut out operators and consumers

**Found by** an independent test, by a model, before any release had the [ration](../rationing-replies.md).

**How it showed.** From 30 s into an overload, `consume` failed to connect four times of four, and `publish` twice.

**Cause.** The edge left up to 999 dials of 1,000 unanswered, whoever made them.

**Fix.** It spares the last 200 addresses from which anybody but an ordinary gateway has connected. All eighteen commands of the same run then succeeded. A new address is still thinned, since a dial does not say whose it is.

**Test.** `TestAThinnedPortIgnoresDialsAndKeepsItsConnections`.
