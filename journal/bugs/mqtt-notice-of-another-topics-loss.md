# A new MQTT subscription was told of another topic's loss

- **Found by:** an independent test, by a model.
- **How it showed:** A gateway's first message under `valve/1/#` had `harrowgate-released`, though only records of `valve/10/` had aged out.
- **Cause:** A read from a position that was made after a loss under its prefix was always told so, whatever its filter. That filter's prefix is `valve/1`.
- **Fix:** A read with a filter is told only if the ledger finds a loss that may match, or its prefix has had a discard.
- **Test:** `TestAGatewayIsToldOnlyOfLossesThatItsFilterMatches`.
