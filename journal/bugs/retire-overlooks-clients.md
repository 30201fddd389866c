# `authority retire` overlooked some clients

- **Found by:** an independent test, by a model.
- **How it showed:** `retire` shut out a credential that another copy of the folder had issued. It also shut out a copy of a renewed credential that had kept its connection, had connected while the signer was down, or whose sighting was lost. An earlier fix made it refuse for a day after all copies had renewed.
- **Cause:** It went by its own register and the signer's cache, and guessed from the times of handshakes whether a credential had a second holder.
- **Fix:** `retire` asks the edges for their open connections and recent handshakes, and the directory for the last grant of each copy of the register. The signer keeps a rotation's handshakes in `signed.db`. The Go and Python clients say in each hello which copy they hold, and confirm a renewal under that name.
- **Rejected:** Closing the connections from before a rotation would publish MQTT wills. Telling copies apart by address fails behind a NAT or a load balancer.
- **Second fix:** An independent review, by a model, showed that a copy was forgotten without need: after a day, at an edge's restart, or when a queue overflowed. A copy now counts until it moves or its certificate ends. Edges keep handshakes on disk until the signer says that it has recorded them, and `retire` refuses if any was lost. A hello's mark used to be a daily hash, so a file that was issued anew on a later day could not have cleared it. It is now masked by the certificate, and the edge unmasks it.
- **Third fix:** An independent test, by a model, found three more copies that were shut out. All programs on a host that had no credential file shared one mark. Each now has a random part, and one that falls silent is dropped a day later if another there has moved, since it may be an earlier run. A signer whose folder had missed the rotation acknowledged handshakes without recording them, and now leaves them at the edge. A stopped edge was taken to know of nobody, and now makes `retire` refuse, also with `--offline`. The tests are `test/retire_doubts_test.go` and `TestASignerThatHasMissedARotationLeavesItsHandshakesAtTheEdge`.
- **Fourth fix:** Since the second, an edge held only 32,768 handshakes for a signer that was down, and after one more that rotation needed `--force`. A backlog now moves to a database of up to 2 GiB in the edge's folder. `retire` is answered from there too, and a signer gets 4,096 a second. Plain appended files would have filled with the repeats of gateways on bad links. The tests are `TestAnEdgeKeepsALargeFleetsHandshakesWhileTheSignerIsDown` and `TestRetireWaitsForACopyThatConnectedInACrowdWhileTheSignerWasDown`.
- **Fifth fix:** An edge that was removed while it was down, with `--stolen` or from another folder took its handshakes with it. The folder now lists the removed edges that have handed theirs over, or were gone before the rotation, and `retire` refuses for any other: `TestRetireRefusesIfAnEdgeWasRemovedWithItsHandshakes`.
- **Tried and undone:** An edge noted on disk that it ran in a rotation without a signer, and after a crash made `retire` refuse. That worked, but `TestAFleetWritesThroughARotation` then failed: a rotation must end without `--force` though edges and the signer are killed. The edge cannot tell a crash that lost a handshake from one that lost none.
- **Needless refusals:** A client of 0.5.0 that has renewed counts until it closes its old connection, since it does not say which copy it holds.
- **Sixth fix:** An edge that crashed while the signer was down lost its last seconds of handshakes. It now appends each one of the old authority to a file, and syncs that before it serves the client. Those that arrive together share a sync, and each save of `handshakes.bin` begins a new file, so repeats do not fill it. A stuck disk delays a client by a second and no more, since serving matters more than the record. The tests are `TestAnEdgeThatCrashesJustAfterAHandshakeDoesNotHideIt` and `TestRetireWaitsForACopyThatConnectedJustBeforeItsEdgeCrashed`.
- **Seventh fix:** A restored `authority/` lacked the handshakes that were recorded since its backup, and nothing showed that. Each run of the signer now counts its writes to `signed.db`, and gives the edges that count as a receipt. `retire` refuses if the file lacks one. A single counter for the file would not do, since a restored file would count past it again. The test is `TestRetireWaitsForACopyThatOnlyALostAuthorityFolderHadRecorded`.
- **What no fix can end:** A copy that makes no connection leaves the same traces as one that does not exist. Two stock clients of which one renews look like one that connects and then renews. The review confirmed both arguments.
- **Tests:** `test/retire_test.go`, `TestACopyCountsUntilItHasMovedHoweverLongItIsSilent`, and those of `internal/edge/signing`. `TestRetireWaitsForACopyFromItsFirstConnection`, `TestRetireWaitsForACopyThatConnectsAgainAfterItsEdgeWasLost` and `TestAnEdgeThatCrashesRemembersTheHandshakesThatItHasSaved` show the remedy for what `retire` cannot know.
- **Cost:** In a rotation, a handshake with the old authority waits for a sync of the edge's disk. 25 bytes in each hello, and about 100 for each connection at an edge. A host that connects in a rotation and is then renamed or removed, as a container may be, holds up `retire` until its certificate is revoked.
