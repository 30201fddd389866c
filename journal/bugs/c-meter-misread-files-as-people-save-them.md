# The C meter misread files as people save them

- **Found by:** an independent test, by a model.
- **How it showed:** It stored carriage returns, a byte-order mark and half a last line, and refused a credential with a mark or unwrapped base64. With standard output closed, it printed into its state file. With standard input closed, it published that file.
- **Fix:** It strips the mark and the returns, and takes a last line without a newline only with `--complete`, as `publish` does. The POSIX port reads such credentials, and fills closed standard descriptors before it opens anything.
- **Limit:** UTF-16 is not read.
- **Test:** `TestTheCMeterTakesFilesAsPeopleSaveThem`.
