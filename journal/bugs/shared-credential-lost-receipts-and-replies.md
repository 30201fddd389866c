# Programs that shared a credential lost each other's receipts and replies

**Found by** an independent test, by a model, in three ways.

**How it showed.**

1. Ten sessions that were opened and properly closed pushed out the only one that was cut off. `publish --resume` then reported 16 lines as "may have run", and never stored them.
2. An HTTPS session that was cut off before its first write was not remembered at all.
3. A repeat 6 s after a lost answer got no commit number or offset, since another program had written once. P10 promises them for a lease.

**Cause.** The table did not record whether a writer had finished with a session that ran nothing, and guessed it from whose voucher was in the credential's memory. It never learnt that a stranded session was finished later, and kept none of its replies.

**Fix.** In format 8 the memory says whether the latest session is still awaited. One that is when the next ends is stranded, with its replies. A later close, or a registration that names it, marks it as finished, and it then makes way first.
Sessions that ran nothing have a list of their own. They hold nobody off, so they can come at any pace, while eight that ran something take 40 s. That is longer than the default lease.

| option | why not |
|---|---|
| Strand an empty session as soon as it is evicted | A fleet's idle sessions would push the shared credentials out of the list. |
| A new field for its nonce | It would cost each of ten million credentials 16 bytes. The nonce lies where the replies would, and the record has not grown. |
| Delete a stranded receipt at its close | The answer to a close carries the receipt, and may be lost. |
| Make a registration wait while it would push out replies that are owed | With a long lease, one program that never says that it has finished would stop all others. |
| Keep every credential's list for a lease, whatever their number | If a fleet that writes 100,000 times a second reboots without outboxes, that is about 2 GB (by arithmetic). |

**What remains.** Replies are still lost within a lease if eight more programs are cut off in it, or if more credentials are taken over in it than the table keeps lists for. That number was a 16th of the receipts, and is now all of them up to 65,536.

**Tests.** `TestProgramsThatShareACredentialKeepTheirReceiptsAndReplies`, and the others in `session/unfinished_test.go`. The simulator's oracle now also asks for the replies of a session that another has ousted.

**Cost.** About 530 bytes for each of a credential's two lists, where the one list had 400.
