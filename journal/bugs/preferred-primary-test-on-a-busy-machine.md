# A test required a starved replica to lead

- **Found by:** a run of all tests at a load average of about 200.
- **How it showed:** `TestGroupsSpreadOverMoreMachinesOneReplicaAtATime` gave up after waiting a minute for the preferred replica to lead. With eight copies on two cores it failed in the same way once in 13 runs, and the primaries reported that replica as starved.
- **Cause:** A replica that was kept from running goes after the others for 30 s, and then needs 10 s more. The test did not allow for that happening late in its minute. The first failure's log does not show whether the replica was starved.
- **Fix:** The minute begins again whenever the primary reports the replica as starved, for at most five minutes in all. On a machine that starves nothing the test is as it was.
- **Test:** The same.
- **Cost:** None.
