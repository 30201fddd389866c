# One run with a wrong clock locked the C meter out

- **Found by:** an independent test, by a model.
- **How it showed:** After one run six years ahead, the meter took every edge's certificate for ended, also once the clock was right.
- **Cause:** The POSIX port started its timer at the wall clock, and claimed `clock_kept`. The library saved the date that followed from it as a floor.
- **Fix:** The port uses the timer since boot. The state file has the id of the boot that last saved, and `clock_kept` is set only in that boot.
- **Rejected:** Judging certificates only by a date that an edge has stated. A device with a true timer would then trust an expired key after a long sleep.
- **Cost:** The first write after the system boots takes up to three round trips, as does each run's first on a system without Linux's boot id.
- **Test:** `TestTheCMeterIgnoresTheWallClock`.
