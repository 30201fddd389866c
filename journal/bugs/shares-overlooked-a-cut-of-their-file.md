# Shares that appended to one file overlooked a cut of it

- **Found by:** an independent test's reading of the code, by a model.
- **How it showed:** A file was truncated, as by `logrotate`'s `copytruncate`, and other shares wrote to it. A share's position then passed records that were gone.
- **Cause:** Each share compared the file's size with the sum of its own writes. The others' bytes made up for the loss.
- **Fix:** A share keeps the offset and the last 4 KiB of its latest write. It looks for them after its next write, and before it moves its position. If it may not read the file, it compares only offsets and sizes.
- **Test:** `TestAShareNoticesACutThatOtherSharesHaveFilledAgain`.
- **Cost:** One small read for each write.
