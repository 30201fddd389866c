# Open: `authority retire` overlooks some clients

**Found by** an independent test, by a model.

**How it showed.** `authority status` does not list a credential that another copy of the folder has issued. Nor does it list a host that has a copy of a renewed credential, and has kept its connection since before the rotation. A third copy is forgotten once the second renews, and so is a copy that connected while the signer was down. `retire` then shuts them out.

**Cause.** It goes by this folder's register, and by handshakes.

**Fix.** None yet. Edges could close the connections from before a rotation, and `retire` could count a sighting that is not in the register.

**Tests.** `TestRetireWaitsForACopyThatMakesNoHandshake` and `TestRetireWaitsForACredentialFromAnotherCopyOfTheFolder`, which are expected to fail.
