# A record's time fell though no clock was set back

- **Found by:** the simulator.
- **How it showed:** Three clocks of five stepped ahead. The next primary had not heard one of them, and dated records a minute earlier again.
- **Cause:** A peer's last reading counted for ever, and each replica kept a date of its own, whatever the log said.
- **Fix:** A reading counts for 3 s. A backup takes the log's date at once, unless a majority's clocks rule it out. The simulator's oracle no longer excuses a fall after a step ahead.
- **Test:** `TestNoRecordsTimeFallsAfterAStepThatSomeReplicasMissed` in `internal/lab/sim`.
- **Cost:** None.
- **Found by the stricter oracle:** After two steps within 5 s, a backup that doubted both kept a date that neither the log nor any clock had, and logged it when it led. It now doubts a step only while its own date is the log's.
- **Oracle:** The stricter rule then failed about one seed in 700 with `-moves`. In each, a replica whose clock had been set moved to a machine with a right one. That sets the median back, which the oracle had not counted, and now does.
- **Found by seed 280582237 at `c38d5cd4`:** A majority's clocks ruled the log's date out only by a backup's readings, some of which were from just before the step. It led half a second later, and dated records 20 s back. A backup now takes every step that the primary logs,
  and its own readings must then deny that for 5 s. `TestNoRecordsTimeFallsAfterAStepThatOldReadingsDeny` shows it.
