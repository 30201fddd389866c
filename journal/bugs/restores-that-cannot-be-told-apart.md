# What a restore that leaves no trace cannot show

**Found by** reading the code, and by two independent testers (models).

**How it showed.** Whole machines that are rolled back leave every byte as a power cut would. Three things then went wrong:

- A QoS 2 message was acknowledged and not stored, if it had the packet id, topic and payload of one that was unfinished in the snapshot. After a power cut the same bytes are a repeat, and must not be stored.
- After two restores, the second from a newer copy, the resume point was too high.
- Copies from a failover, or started with slow clocks, shared numbers with the lost history, so a reader could skip records.

**Fix.** No cluster can notice such a restore without a witness, so it is not supported: the operator says so with a salvage, which forgets packet ids. See [going back in time](../going-back-in-time.md).
A reader's cursor now names its view, which settles the other two whatever the operator does.

**Test.** `TestAQoS2MessageIsStoredAfterWholeMachinesAreTakenBackInTime`, `TestAReaderExposesARollbackThatNobodyElseSaw` and `TestTheResumePointAfterASecondSalvageSkipsNothing` in `test`, and `TestNoReaderPassesAnEntryOfCopiesFromAFailover` in `internal/lab/sim`.

**Cost.** An operator who rolls back whole machines and every edge, and does not salvage, still meets the first.
