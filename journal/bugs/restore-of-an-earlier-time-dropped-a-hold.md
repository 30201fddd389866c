# A restore of an earlier time dropped a newer gateway's hold

- **Found by:** an independent test, by a model.
- **How it showed:** A listener was issued after `--until`, and after the folder was last copied. A command that was sent to it in the new cluster was released unread.
- **Cause:** Newer holds came only from the folder's register, though the backup's later log has them too.
- **Fix:** If the backup's directory shows that the register lacks credentials, the restore reads the rest of the first group's log, and takes the holds from there.
- **Test:** `TestARestoreOfAnEarlierTimeHoldsCommandsForAGatewayThatOnlyTheBackupKnows`.
- **Cost:** Such a restore reads that group's backup to its end.
- **A bug of that fix:** An independent test found that the hold of a gateway that was revoked later came back too, and pinned its prefix. The later log's revocations are now copied with its holds, in their order. See `TestARestoreOfAnEarlierTimeHoldsNothingForAGatewayThatWasRevokedLater`.
