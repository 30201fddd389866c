# A test required a starved replica to lead

- **Found by:** a run of all tests at a load average of about 200.
- **How it showed:** `TestGroupsSpreadOverMoreMachinesOneReplicaAtATime` gave up after waiting a minute for the preferred replica to lead. With eight copies on two cores it failed in the same way once in 13 runs, and the primaries reported that replica as starved.
- **Cause:** A replica that was kept from running goes after the others for 30 s, and then needs 10 s more. The test did not allow for that happening late in its minute. The first failure's log does not show whether the replica was starved.
- **Fix:** A replica's standing says `lately_slow` for those 30 s. The minute begins again while it does, for at most five minutes in all. On a machine that slows nothing the test is as it was.
  Watching for `starved` was tried first. An independent tester (a model) saw that fail in 2 of 47 runs, and traced one to a slowness that the test had not seen.
- **Test:** The same.
- **Cost:** None.
