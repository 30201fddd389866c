# An HTTPS reader never got a slow group's records, or a large record on a slow link

- **Found by:** an independent tester (a model).
- **How it showed:** Sixty calls in a row left out a healthy group that had 1.2 GB to search. At 1,200 bytes a second, every response ended within the same record.
- **Cause:** A group had 500 ms for its first answer, and the edge reports a search's progress only after 2 s. One deadline covered a whole line.
- **Fix:** A response waits for every group that is not known to have stopped. Each piece of 68 KiB has its own deadline.
- **Test:** `listing_test.go` in `internal/edge/httpsdoor`, and `TestAnHTTPSReaderWaitsForAGroupThatIsSlowToAnswer` in `test`.
- **Cost:** Until an edge knows that a group has stopped, the others' records wait up to 2 s for it, in place of 0.5 s.
