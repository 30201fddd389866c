# Unreadable segments were deleted though no peer could read them

**Found by** an independent test, by a model, which twice saw one replica do so after a cold start, and by a model's reading of the code. 0.5.0 stops at any read error. There were three ways to such a deletion.

| way | what is done | test |
|---|---|---|
| Short of room, a replica took any fetched bytes for the replacement of its oldest unreadable segment. Every replica could do so at once, which would lose the entries. | It makes that guess only while a quorum of other replicas have rejoined. Those guess nothing, so at most a minority can be wrong. | `TestReplicasThatAreShortOfRoomKeepSegmentsThatNoneOfThemCanRead`, `TestARebuiltDiskWithoutRoomKeepsUnreadableEntriesUnlessPeersHoldThem` |
| Damage anywhere made opening cut every segment with an unreadable end, however old. | It spares those that a later segment proves to end at or before the head. | `TestDamageAtTheEndOfTheLogCostsNoOldSegmentThatIsOnlyUnreadable` |
| Replicas write checkpoints at different ops. A segment that is only a hole on most disks cuts the log short on one whose checkpoint is older. That replica gives up the rest of its log once a peer sends the next entry. | It [waits for peers that have the whole log](only-good-copy-was-given-up.md). | `TestNoReplicaGivesUpASegmentThatNoneCanRead` |

The third needs neither a shortage nor other damage, so it is probably what the test saw. Its two runs were not repeated on real processes.

**Not tried.** Recording each segment's ops where read errors cannot hide them, as in a file's name, would end the guess. It changes the folder's format.

**Cost.** A replica without room keeps segments whose ops it does not know until a quorum of the others has rejoined.

## Open: a full file system

A replica whose file system has no room for a segment's replacement stays out until it is given space. `TestAReplicaOnAFullFileSystemReplacesUnreadableSegments` in `internal/replica` is expected to fail.

**What failed.** Deleting the oldest unreadable segment first, under the same quorum rule. With 200 to 600 KiB free of a budget of 16 MiB, the replica still did not rejoin: it stops fetching with half its reserve left.
So it would have given up entries that return by themselves if the errors pass. Nor may a member do it, since all members could at once.
