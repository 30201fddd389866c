# `archive give-up` deleted records that a second backup had

- **Found by:** an independent test, by a model.
- **How it showed:** The archive lost an object, and the operator started a second backup, which copied all the rest. The archive then lost another. `archive switch` left that volume where it was, and `archive give-up --force` gave up both objects. 364 of 25,676 records were intact in the second backup.
- **Cause:** A backup reported only whether it had every archived entry. One that lacked any, or was still making its first copy, counted as having none.
- **Fix:** A following backup reports which archived entries it has. `give-up` refuses if another backup has any of those that it would give up, or has yet to say. Its error names the command that reads from that backup, and gives up only what both lack.
- **Not chosen:** Opening the other backups from the operator's machine needs their keys and mounts there. A switch of a part of a volume needs a new logged command.
- **Test:** `TestNothingIsGivenUpThatASecondBackupHasWhichLacksOtherRecords`.
- **Cost:** A backup that is gone for good must be forgotten with `backup forget` before a give-up. No logged command changes.
