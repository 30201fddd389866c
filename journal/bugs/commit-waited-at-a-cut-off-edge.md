# A consumer waited 10 s at an edge that had lost the primary

- **Found by:** an independent test, by a model.
- **How it showed:** A consumer that commits after each batch got no record for 10 s. Writers left that edge in 2 s.
- **Cause:** The edge held the commit without a word. After 5 s the consumer asked the same edge again, since it had heard records from it meanwhile, and waited 5 s more.
- **Fix:** An edge that is cut off refuses a change of a position at once, and closes a connection that awaits one. That serves clients in the field too.
- **Test:** `TestAConsumerDoesNotWaitForItsCommitAtAnEdgeThatIsCutOff` in `internal/edge`.
