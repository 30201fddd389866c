# `authority retire` forgot a copy of a credential that had connected

**Found by** an independent test, by a model.

**How it showed.** Of three hosts with one credential, the third was shut out once the second had renewed. A second host was also shut out if it and the renewed one had both connected while the signer was stopped.

**Cause.** A copy counts if it connects after the holder's move to the new authority. Each later renewal set the time of that move anew. And the signer dated a handshake by when it heard of it, so all those of an outage had one time.

**Fix.** The move is the first use of any of the holder's certificates from the new authority. Edges tell the signer the age of each handshake, in a field that a signer of 0.5.0 ignores.

**Tests.** `TestRetireWaitsForEveryCopyOfACredentialAndClientsThenDropTheOldAuthority` and `TestRetireWaitsForACopyThatConnectedWhileTheSignerWasDown`.

**Cost.** Copies show the same certificate. So `retire` needs `--force` for a day after the last copy has renewed.
