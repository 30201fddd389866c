# A disk that is left full keeps growing (open)

**Found by** reading the code.

**How it shows.** With `--max-age`, a full log grows by about 100 bytes a second until records are old enough to go. A reader that keeps reconnecting adds 20 bytes a second. That is 8.6 MB and 1.7 MB a day, so a small reserve is used up and the budget is passed.

**Cause.** Log time moves only with entries, and by at most a second with each, so ageing takes an empty entry every second. A reader's allowance refills without end.

**Fix.** A full disk now logs its time in one entry, when something is due, so an age limit adds nothing. A reader's allowance is renewed ever more rarely: see [the reserve](../owning-the-reserve.md).

**Why it is still open.** Each renewal grows the log, by under three allowances in a month. Without any, the consumer that holds the log could be shut out for good.
Each MQTT CONNECT must be logged, since it is what ends the client's earlier connection. Three ways round that were considered, and none was built:

| way | why not |
|---|---|
| Renew only after the reader has been silent | Stock clients retry for ever, so one that has been mended could never drain the disk. |
| Give the new connection the last one's number, without the log | Two connections of one client would both be live, and one's packet ids could pass for the other's. |
| Drop entries without records from the middle of the log | It needs gaps in the hash chain, which repair, opening, salvage and readers would all have to trust. |

The growth stops at the last sixteenth of a file system's reserve, so it never blocks a remedy.

**Test.** In `internal/replica`: `TestADiskThatIsLeftFullDoesNotGrow`, and `TestAReaderThatReconnectsDoesNotGrowAFullDisk`, which is expected to fail.
The second once passed, but only because it measured 100 s between two renewals. In 1,000 s the log grows by 2,924 bytes.
