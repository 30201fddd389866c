# A fenced worker skipped records at a split

- **Found by:** the simulator, with `-focus any,any -replay 961001586` at `3062589a`.
- **How it showed:** A share's worker was given a gateway's record 774 before its record 762, which it never got.
- **Cause:** The worker had read ahead in the parent when the group split, so its reading of the child began after those batches. Another worker then took the share. The parent's fence discarded the batches. Only `Merge.Step` spread a fence to the other groups, so a `Take` before the next `Step` gave out a batch of the child's, and its cursor passed the discarded records.
- **Fix:** `Take` spreads a fence too, before it chooses a group.
- **Test:** `TestAWorkerThatTheParentHasFencedTakesNothingFromTheChild` in `internal/gateway/consumer`. It fails at `9cc0fc74` too. The seed passes at its commit with this change alone.
- **Not checked:** whether it can happen with the Go client's own scheduling, and whether the Python client has the same fault.
