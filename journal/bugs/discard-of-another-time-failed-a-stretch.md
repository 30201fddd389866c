# A discarded record of another time made a stretch unreadable

**Found by** an independent test, by a model.

**How it showed.** After one record from before a stretch was discarded, `consume --since --until` printed 504 of 3,000 records and failed.

**Cause.** Every answer that began below a discard said `released`, whether or not it passed a discarded record.

**Fix.** Such an answer now also says that the loss is only foretold, and a reader from a time ignores that. An answer for a reader without a position stops before the first discarded record. If the next one passes it, `consume` reads from `--until` to see whether the stretch had ended by there.
Leaving `released` out of those answers was tried first. It broke HTTPS responses, which must tell of a loss in their headers.

**Tests.** `TestADiscardFailsOnlyTheStretchThatItIsOf`.
