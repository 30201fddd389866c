# `publish` left the end of an overlong line in its pipe

- **Found by:** an independent test, by a model.
- **How it showed:** After `publish` had refused a line of 2 MB, the pipe's next reader took the end of that line for a line.
- **Cause:** It took the rest of the line byte by byte, and gave up after a second.
- **Fix:** Once a line is too long for a record, it takes 4 KiB at a time. Any further lines that it takes get an outcome. It gives up after a second of silence, 10 s or 256 MiB, since a line may never end, and then says so.
- **Test:** `TestEachLineThatPublishTakesFromAPipeGetsAnOutcome`, with its line of 32 MiB.
