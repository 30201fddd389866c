# A holder of two shares went on reading one that was taken

- **Found by:** an independent tester (a model).
- **How it showed:** An HTTPS worker chose one `holder` for two shares. After a second worker had opened one of them, its reads of that one were still answered.
- **Cause:** A read was checked for holding any share.
- **Fix:** It must hold the share that it names.
- **Test:** `TestAHolderOfTwoSharesIsFencedFromTheOneThatIsTaken` in `test`.
- **Cost:** None. The table of holders is not in the checkpoint.
