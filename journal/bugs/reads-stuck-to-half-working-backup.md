# Reads stuck to a backup that lost large packets

**Found by** an independent tester (a model).

**How it showed.** `consume` took 23 s or failed, while four replicas were sound.

**Cause.** The backup's small frames still announced the least load. Its link took up to 5 s to fail, and it was then shunned for only 1 s.

**Fix.** A replica that has owed a scan for 1.5 s gets no new reads. One whose link fails in silence while it announces itself is shunned for 20 s, doubling up to five minutes.

**Test.** `TestNewReadersAvoidABackupThatAnnouncesItselfAndAnswersNoRead`.

**Cost.** Each new try of that backup delays some readers by seconds. A backup that has healed may go without reads for up to five minutes.
