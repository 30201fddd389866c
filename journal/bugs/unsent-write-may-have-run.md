# A write that never left the gateway was said to have perhaps run

**Found by** an independent test, by a model.

**How it showed.** A Go client wrote once a second, and then lost its network. Its next write ended as "may have run", and was stored when the network returned. After a pause of 5 s it would have been taken back.

**Cause.** Unsent copies were counted only for writes that went with a registration.

**Fix.** They are counted for each write. Once no copy of any write in flight has left, the writes give their numbers back, and the client confirms its session before it numbers them again.
At first a late `retry_later` just after that left the client paused for good, which a model found by reading the change.
Edges reported dropped writes only for a registration. They now do so within a session too, for a client that speaks `harrowgate/6`; older firmware does not expect the frame there.
A full disk may answer a keep-alive, so taking its writes back at once would have the client repeat them without a pause. Those are taken back only when their caller stops waiting.

**Tests.** `TestAWriteInALiveSessionIsTakenBackIfNoCopyHasLeftTheHost`, `TestAWriteInALiveSessionDidNotRunIfItsEdgeDroppedIt`, `TestAWriteInALiveSessionIsWithdrawnOnlyIfEveryCopyWasDropped` and `TestOnlyAGatewayOfFormat6IsToldWhatAFullDiskDropsInItsSession`.

**Cost.** One more reply for each dropped request, and one more round trip after an edge was cut off.

## Still open: an outbox without a voucher

A credential's ninth outbox gets no voucher. If its link fails as it sends writes with a registration, and other outboxes then use up the receipts, those writes are unknown.
`TestAnOutboxWithoutAVoucherIsResumedAfterManyOthers` shows the answer. It is needless doubt, but true, and so a condition of the guarantees.

Having such an outbox open each session without writes was tried, and dropped. It broke 13 of the gateway's tests, among them those of a visit in one round trip. Nor can it help in a crowded table, where a session ends before it can write.
The cluster could instead record which of a credential's cut-off sessions it has forgotten, so that finding none proves that nothing ran. That has not been tried.

## The moment when a disk fills

An independent test, by a model, filled a disk under `publish --timeout`. The first refusal reached the edge before the primary's word that it was full, so that copy was never called dropped.
The primary now says that it is full before any answer that refuses writes for lack of room. `TestAnEdgeHearsOfAFullDiskBeforeTheFirstRefusal` shows that, and replaces an edge's test that scripted the old order.
