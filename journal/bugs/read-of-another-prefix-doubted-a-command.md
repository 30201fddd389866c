# An HTTPS read of another prefix put a delivered command in doubt

**Found by** an independent test, by a model.

**How it showed.** A command that a gateway had and confirmed was `may_have_had`, after it had read another prefix with `since`. No release had this.

**Cause.** The edge logged the range that the read skipped, without its prefix.

**Fix.** It logs the prefix's length and hash too.

**Tests.** `TestACommandWhoseHTTPSResponseWasLostIsNotDeliveredByALaterReadFromATime`.
