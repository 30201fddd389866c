# The manual's enrolment failed for a device that had only the root

- **Found by:** an independent test, by a model.
- **How it showed:** `openssl cms` said "signer certificate not found". No release had this.
- **Cause:** The manual reused the script for renewals, which needs the intermediate itself.
- **Fix:** Enrolment has its own script. It takes a signer that is under the root and is an authority, which no edge is.
- **Tests:** `TestTheManualsScriptEnrolsWithOnlyTheRoot`.
