# A run that had forgotten a write was elected

**Found by** a change to the order of candidates, which made `TestAVoteCountsForNothingIfItsRunHasForgottenAWrite` fail. That test had passed only because the replica never got its turn.

**How it showed.** A machine was put back to a snapshot with its memory, and so forgot a write that it had acknowledged. Its peers knew that by its beats, but their reminders had yet to reach it. It stood, two replicas that lacked the write voted for it, and the write was lost.

**Cause.** The peers discarded its votes and beats, and still answered its invitation. A candidate counts its own vote.

**Fix.** Nobody answers the invitation of a run whose last beat was behind an earlier one. A beat that is only late delays a vote until the next beat.

**Test.** `TestNobodyVotesForARunThatHasForgottenAWrite`.
