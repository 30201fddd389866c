# After a restore, a consumer that is behind is told that it was fenced or deleted (open)

- **Found by:** an independent tester (a model).
- **How it showed:** It had made its name, or opened its share, after the copy was taken. It ends with an error, though nothing of the kind happened. Nothing is skipped, and a restart goes on.
- **Cause:** Only a position from the lost history is recognised as such, and not a lost open.
- **Fix:** Not yet attempted. A reader that is told so could first ask whether the commit number of its open is of this history, and open again if it is not.
- **Test:** `TestAConsumerThatIsBehindGoesOnAfterARestore` in `test`, which is expected to fail.
- **Cost:** None.
