# After a restore, a QoS 2 message was acknowledged and not stored

**Found by** reading the code, and by an independent tester (a model).

**How it showed.** The copies held a packet id that awaited its release. In the lost history the client released it. It used the id again for the same text, and after the restore that was taken for a repeat.

**Cause.** The log, and every byte that the client sends, are the same as after a power cut that lost the PUBREC, where the message must not be stored again. Nothing told the cluster which it was.

**Fix.** The files' birth times do tell. `replica/past` keeps that of an empty file in `data/`, beside that folder. After a cold start [from copies alone](one-copy-declared-a-restore.md), the primary logs so before any client's command.
Sessions that have not connected since then forget their packet ids. Forgetting them at every cold start was rejected: each power cut under load would double messages.

**Test.** `TestAQoS2MessageThatReusesARestoredIDIsStored` and `TestAQoS2MessageThatIsRepeatedAfterAPowerCutIsStoredOnce` in `test`.

**Cost.** A command in format 4, and two small files for each replica. A message that was unfinished when the copy was taken may be stored twice.
So may one that is unfinished at a cold start, if every folder was moved to another disk just before. [Snapshots of file systems](restores-that-cannot-be-told-apart.md) leave no such trace.

**Since format 5.** A cluster no longer declares its own restore. It stops, and a salvage forgets the ids. See [going back in time](../going-back-in-time.md).
