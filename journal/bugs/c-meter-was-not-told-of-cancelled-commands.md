# A C meter was not told of commands that a restore had cancelled

- **Found by:** an independent test, by a model.
- **How it showed:** After `restore finish --cancel-commands`, `meter` got the next command and said nothing. `consume` reported the gap.
- **Cause:** The library did not read the flag *released*, which the page for small devices omitted. Go and Python read it.
- **Fix:** It reports `HG_EVENT_COMMANDS_MISSED`. That event is now saved with the place, so a power cut cannot lose it.
- **Test:** `a_cancelled_command_is_reported_through_a_power_cut`, and `TestACMeterIsToldOfCommandsThatARestoreHasCancelled` on a real cluster.
- **Cost:** None.
