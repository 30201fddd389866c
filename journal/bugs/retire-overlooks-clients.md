# Open: `authority retire` overlooks some clients

**Found by** an independent test, by a model.

**How it showed.** `authority status` does not list a credential that another copy of the folder has issued. Nor does it list a host that has a copy of a renewed credential, and has kept its connection since before the rotation. A copy is also overlooked if the signer has not run since it connected, or if `seen.db` is lost and only the renewed host connects again. `retire` then shuts them out.

**Cause.** It goes by this folder's register, and by the handshakes that the signer has recorded. Until then an edge keeps them in memory, for 8,192 certificates at most.

**Fix.** None yet. Edges could close the connections from before a rotation, and `retire` could count a sighting that is not in the register, and fetch the sightings that the edges still hold.

**Tests.** `TestRetireWaitsForACopyThatMakesNoHandshake`, `TestRetireWaitsForACopyThatNoSignerHasHeardOf`, `TestRetireWaitsForACopyWhoseSightingWasLost` and `TestRetireWaitsForACredentialFromAnotherCopyOfTheFolder`, which are expected to fail.
