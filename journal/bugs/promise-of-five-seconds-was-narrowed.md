# The promise of a command within 5 s left out meters that sleep

- **Found by:** reading the code, by a model.
- **How it showed:** With two of four edges frozen, a meter that is woken by its writes once waited 10.6 s. The guarantee was then narrowed, and stayed so after [the code was fixed](../waking-listeners.md#what-the-edge-knows).
- **Cause:** The meter collected at an edge of its own choosing.
- **Fix:** It collects at the edge that answered its write. The guarantee again covers every listening Go gateway.
- **Tests:** `TestAMeterThatSleepsCollectsAtTheEdgeThatAnsweredItsWrite`, in `internal/gateway/consumer`, fails without that rule. `TestAMeterThatSleepsHearsACommandThoughAnyTwoOfItsEdgesAreFrozen` checks the promise on real processes, where commands took under 0.2 s. With three edges on one machine it also passes without the rule.
