# The README's test command timed out on two cores

- **Found by:** an independent tester (a model).
- **How it showed:** Two packages ended with "test timed out after 10m0s".
- **Cause:** CI gave itself a longer limit than the README's command had.
- **Fix:** Both use one command, with a limit of 40 minutes. No test was shortened.
- **Test:** `.ci/run` runs that command. It was not run again on two cores.
- **Cost:** None.
