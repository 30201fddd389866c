# `archive give-up --gone` stops asking at a read error (open)

**Found by** an independent test, by a model.

**How it shows.** An operator calls a store gone that still answers, and a span's first object gives an error that is neither "missing" nor damage. The whole span is then given up, though replicas could read the rest: 1,064 and 622 records in two runs.

**Cause.** `ConfirmLost` takes an error from every replica for a store that is gone, and asks about no further entry of the span.

**Fix, untried.** Have `TryEntries` name the next object with its error, and go on while the store answers.

**Test.** None yet.
