# When a record counts as delivered

The cluster may drop what a named position has passed, so a position must pass only what was delivered. Three ways broke that.

## A start time

`consume --name N --since 2s` moved the position over all older unread records. To refuse the two flags together would have been simplest, but
replaying the last hour under a name is useful and harmless. So the reader finds out: above the named position it asks without the time, until the first
record shows whether the time passes over it. Only then is a commit refused. To compare the time with the reader's clock instead fails for a time
in the cluster's future, where records that are yet to be written are passed over too.

## A pipe

A write to a pipe succeeds while 64 KiB are free, whether or not anyone will read them.

| option | |
|---|---|
| Treat a pipe as a terminal, and never move | Every script that reads the output through a pipe would repeat its records for ever. |
| Move over what has left the pipe, if its reader is alive 200 ms later | Chosen. The kernel tells the writer how much a pipe holds, and whether its reader has gone. |

It cannot see a program that reads records and fails later. Such a program should keep its own cursor, or read a file.

## A position of 0

`After: 0` meant both "from the oldest record" and "use the name". A program that had lost its own position got the second, and
`examples/consumer` counted 10 of 1,010 records. A flag beside `After` would be forgotten in just the same way. `Cursor` is a pointer instead: giving one says that the
program keeps its own position, and its zero value is the oldest record. In Python, `after=None` and `after=0` now differ.
