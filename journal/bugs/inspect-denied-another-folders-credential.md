# `credential inspect` denied a credential that another folder had issued

- **Found by:** an independent test, by a model.
- **How it showed:** From a folder that `add-operator` had made, a gateway whose certificate had expired before its first write was said not to exist. For one that had written, nothing was said of its expiry.
- **Cause:** The command took the folder's list of credentials for complete.
- **Fix:** If that list is incomplete and lacks the name, the command says that it cannot tell, and how to find out.
- **Tests:** `TestInspectClaimsNothingOfACertificateThatItsFolderDidNotIssue`, which failed before the fix.
