# The README's firmware stored no readings while commands could not be read

- **Found by:** an independent test, by a model.
- **How it showed:** It stored 1 of 5 readings while group 0 was down, or while a command waited for `restore finish`. It also never slept.
- **Cause:** It takes a reading once `hg_is_busy` is false, and a refused read was repeated without end.
- **Fix:** A read that the cluster has kept waiting for 5 s is not busy. Each write gives it another try. The sample also reports refused and unknown writes, and missed commands.
- **Test:** `a_device_may_sleep_while_its_commands_are_put_off`.
- **Cost:** A meter that sleeps may get such a command only with its next write.
