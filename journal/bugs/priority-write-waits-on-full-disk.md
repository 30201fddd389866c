# Open: a priority write was not stored on a full disk

- **Found by:** the project's own tests.
- **How it showed:** On a busy machine at `f7ffc9f`, the valve example's control program stored no command in a minute. A burst had taken two of three replicas to 16,324,337 bytes of a budget of 16,777,216.
- **Cause:** Not traced. The burst may have used up the part of the reserve that is meant for priority writes, which are now [rationed by the quorum's disks](small-commits-fill-backups.md).
- **Fix:** Not yet attempted.
- **Test:** `TestCommandsRunWhileAFullDiskHoldsUpTheirConfirmations` in `examples` showed it once, and usually passes.
- **Cost:** None.
