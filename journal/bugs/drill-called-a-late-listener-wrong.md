# The drill said that a late listener had missed records

- **Found by:** an independent test, by a model, which looked for the cause of one overloaded drill whose listeners had lacked 1 of 43,182 records. That run's output is gone, so this is its likely cause and not a proved one.
- **How it showed:** With the last wake-ups held up for 15 s, the audit said "heard 64 records, of 66". Nothing was lost.
- **Cause:** At the end the drill waited until each listener's last batch had caught up. An idle listener's last batch is from its previous command, so the drill stopped it while a wake-up was on its way.
- **Fix:** The drill reads where each listener's last record is, and waits until the listener has passed it. A listener that never does leaves the audit unfinished, which also fails the drill.
- **Rejected:** Having each listener read once more at the end. That would hide a lost wake-up.
- **Tests:** `TestTheDrillWaitsForAnIdleListenerWhoseWakeUpIsLate` checks the new rule. The run with held wake-ups failed before the fix, and now passes with 66 records and a worst lag of 13.9 s.
