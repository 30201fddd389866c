# A salvage dropped revocations that it said it had kept

**Found by** two independent testers (models).

**How it showed.** The cluster had once started on clocks that were ahead. A gateway was revoked after the backup, the salvage reported the revocation, and the gateway wrote again.

**Cause.** The seam had the operator's date as its clock. An entry's date is its clock less the lead, so the broker refused recent revocations as being in the future. The report counted what was asked for.

**Fix.** The seam's clock is the date plus the survivor's lead. The salvage applies the seam, and fails unless each revocation is then in force. Every new replica also gets a blocklist with all that the old folder and the survivor knew, which needs no clock.

**Test.** `TestSeamCommitsRevocationsWhateverTheSurvivorsLead` in `internal/ops/salvage`.

**Cost.** None.
