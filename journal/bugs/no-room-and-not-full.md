# With exactly its reserve free, a primary refused writes and was not full

- **Found by:** the project's tests.
- **How it showed:** `TestRecordsThatHaveBeenReadDoNotStopTheirWriter` began to fail when an unrelated change moved a few bytes. The writer was refused for good.
- **Cause:** Writes are refused when there is no room above the reserve, but the disk counted as full only below it. So nothing that frees space began.
- **Fix:** Both include the boundary.
- **Test:** That test, at the commit before this fix.
- **Cost:** None.
