# A salvage can run a write that was reported as late

**Found by** an independent tester (a model). This is **open**.

**How it shows.** A primary logs a timely write and is cut off. The next primary gets the repeat after its deadline and refuses it, so the client reports `ErrLate`. A salvage from the first primary's disk makes the write a record.

**What was tried.** The salvage judged the deadlines of the survivor's last entries by its own time. Another tester showed that this lost acknowledged writes after a plain power cut, from each of the five disks, while the report said that they were there. That was undone.

**Why no rule keeps both.** Take a disk whose last entry has the write. In one history a quorum stored that entry, the client was told `applied`, and the power failed. In the other the entry reached no quorum, and was replaced. The disk is the same in both, and a salvage has nothing else.
Knowing of a later view does not help, since that view may have kept the entry. Writing the commit point before acknowledging does not either: the survivor need not be among those that wrote it.
The client could report "may have run" for every late write that it had sent in time, but that takes the definite answer away in the very outages that deadlines are for.
So the write is kept. It was timely when it was logged, and its record has that time.

**Tests.** In `internal/lab/sim`, `TestASalvageKeepsAnAcknowledgedWriteWhoseDeadlineHasSincePassed` shows the loss, and `TestASalvageDoesNotRunAWriteThatWasReportedLate` is expected to fail.
The simulator again requires of every successor all the records that its survivor had.
