# Open: a returning backup can still fill its disk and wait for good

- **Found by:** an independent tester's (a model's) script.
- **How it showed:** Five replicas had file systems of 64 MiB, the size of their budget. Two backups were stopped while the log turned over, and started again. In the eleventh round, on a busy machine at `8a838d2`, one logged "no space left" and had finished no write for 37 s, though every record had been read.
- **Cause:** Not traced. 0.3.0 did the same, and the same script had passed since that was mended.
- **Fix:** Not yet attempted.
- **Test:** None yet.
- **Cost:** None.
