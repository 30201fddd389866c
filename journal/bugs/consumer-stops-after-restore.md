# After a restore, a consumer that was behind was told that it was fenced or deleted

- **Found by:** two independent testers (models).
- **How it showed:** It had made its name, or opened its share, after the copy was taken. It ended with an error, though nothing of the kind had happened.
- **Cause:** Only a position from the lost history was recognised as such, and not a lost open.
- **Fix:** `gateway/consumer/reopen.go`, and the same in Python. A reader that is told so first asks for the records after a commit number that followed its open. If that is another history's, it opens again and reads on from where it is.
  An HTTPS worker, or a client of 0.3.0, still has to open again by itself.
- **Test:** `TestAConsumerThatIsBehindGoesOnAfterARestore` and `TestAWorkerThatTookItsShareAfterTheCopyGoesOn` in `test`, and Python's `test_readers_that_are_behind_go_on_though_their_opens_are_lost`.
- **Cost:** A reader that really is fenced or deleted ends one round trip later.
