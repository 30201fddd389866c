# A test of `status --wait` met an edge that was not ready

- **Found by:** a run of all tests.
- **How it showed:** `TestWaitFailsForANormalReplicaThatIsNotWholeOrLags` expected a lagging replica to be named. The wait failed, as it should, but named an edge that did not hear the primary just then.
- **Cause:** The wait has 200 ms, and reports an edge before it looks for lag. The tests allowed for a stall of the machine only if it brought an election. That a stall caused this is inferred.
- **Fix:** The command is run again while it names only an edge that is not ready. It must still fail, and name the cause.
- **Test:** The same.
- **Cost:** None.
