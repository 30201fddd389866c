# On a busy machine, publish left the end of a huge line in its pipe

- **Found by:** the project's tests, once, at a load average above 200.
- **How it showed:** `publish` refused a line of 32 MiB, and gave up 1.6 MB before its end. It warned of that, but the pipe's next reader would have taken the rest for a line.
- **Cause:** It passed such a line in reads of 4 KiB, each with a poll, and allows 10 s for them all. That the time ran out is inferred from how much was left.
- **Fix:** It takes all that the pipe has at each read.
- **Test:** `TestALineThatIsTooLongIsPassedInWholePipefuls`.
- **Cost:** It may take a pipeful of later lines, where it took 4 KiB. Each gets its outcome.
