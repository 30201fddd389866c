# `archive switch` moved the archive to a store that no replica could read

- **Found by:** an independent review, by a model.
- **How it showed:** Given a path that only the operator's machine had, the command succeeded. `status` then ceased to name the old store, and the manual said that it could go.
- **Cause:** Only the operator's process read the new store. A new volume needs a majority of readers, and a relisted one needed none.
- **Fix:** Before it changes anything, the command has each replica read the head of one volume from that store, and needs most of them to succeed. `promote` does the same, and warns if they do not.
- **Test:** `TestEveryOtherBackupIsWholeWithoutTheArchivesStore`, and `TestASwitchOfTheArchiveNeedsMostReplicasToReadTheStore`, which catches two planted bugs.
- **Cost:** One request from each replica. It shows access, and not that every object is there: `backup verify` does that.
