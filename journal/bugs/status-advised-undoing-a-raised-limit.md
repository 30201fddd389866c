# After a group's salvage, `status` advised the step that drops its kept records

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** A salvage over a bad sector raised one group's size limit from 24 to 43 MiB. `status` said to set the retention again, and `retention` showed only 24 MiB. Setting that dropped all 250,000 unread records.
- **Cause:** Any difference between groups was taken for a change that had reached only some of them.
- **Fix:** The message gives each group's retention, and advises the largest size until the records have been read.
- **Test:** `TestGroupsWhoseSizeLimitsDifferAreAdvisedToTakeTheLargest` in `cmd/harrowgate`.
- **Cost:** None.
