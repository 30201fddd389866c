# A test stalled two disks while the start's last entries were being written

- **Found by:** a run of all tests on a busy machine.
- **How it showed:** `TestWaitFailsWhileSyncsHang` found only one of the two stalled disks named. `status --wait` failed, as it should.
- **Cause:** One backup had written those entries and the other had not. The wait logs its own entry only once all looks well, so the first backup had nothing to write.
- **Fix:** The test first waits until nothing is being written, which it had taken for granted. Its checks are unchanged.
- **Test:** The same.
- **Cost:** None.
