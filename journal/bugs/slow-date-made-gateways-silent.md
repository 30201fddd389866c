# Correcting slow clocks made live gateways `silent`

- **Found by:** an independent test, by a model.
- **How it showed:** The replicas' clocks were two hours slow, and were put right. `gateways --silent 1h` then listed a gateway that had written 8 s before.
- **Cause:** A gateway's last record keeps only its date, which was compared with the corrected one.
- **Fix:** The answer lists the spells in which the date was behind, from the leads that the log has. A record that may be of such a spell, and then within the time asked about, gives `unknown`. No state changes, so it needs no format.
- **Test:** `TestAGatewayIsNotCalledSilentBecauseTheDateWasSlow`.
