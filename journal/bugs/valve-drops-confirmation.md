# `examples/valve` dropped its first confirmation, and stopped at a long command

- **Found by:** a review of the journal, and an independent tester (both models).
- **How it showed:** A gateway that was killed before it confirmed its first command never did, if an earlier program had left that number as the credential's tag. A command of 70 kB ended it at every start.
- **Cause:** It took any last tag for its own. It quoted the whole command in a report.
- **Fix:** Its file says whether it has ever sent a report. Before the first, it replaces a tag that could be mistaken for one. A report has at most 1,000 characters.
- **Test:** `TestAnOldTagIsNotTakenForTheFirstConfirmation` and `TestACommandTooLongToQuoteIsConfirmed` in `examples`.
- **Cost:** One question to the cluster before the first report.
