# A consumer that took time over each batch never caught up again

- **Found by:** an independent tester (a model).
- **How it showed:** On two idle groups, with 1.5 s of work for each batch, Python said `caught_up` only once. Go did too, and with 5 s also on one group.
- **Cause:** An answer that has lain for 0.5 s no longer counts, and each new one was fetched ahead, and so lay as long.
- **Fix:** After a stale answer the group is asked again only while the caller waits, and that answer goes before other groups' batches for up to 2 s.
- **Test:** `TestASlowOwnerIsToldAgainThatItHasCaughtUp`; `test_a_caller_that_takes_time_over_each_batch_catches_up_again`.
- **Cost:** A slow caller at the end of the log waits a round trip now and then, or once 2 s for a group that has just stopped.
