# `consume` told only of its first loss

- **Found by:** an independent tester (a model).
- **How it showed:** A follower that had said "released" at its start later passed over 100 unread records without a word.
- **Cause:** The notice was printed once in a run.
- **Fix:** It is printed for each run of batches that say *released*, and every second while one lasts.
- **Test:** `TestAFollowerThatSkipsIsToldOfEachLoss` in `test`.
- **Cost:** None.
