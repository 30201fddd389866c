# An older copy of the folder made nodes in a rotation, and could not finish one

**Found by** an independent test, by a model.

**How it showed.** `add-edge` and `resize` from a copy without the new authority succeeded, and their nodes refused its clients. Once such a copy had the new authority, `retire` failed there on its own unused `node.pem` files.

**Cause.** Nodes still accept the old authority's operator, and nothing compared the folder with them. The files did not trust an authority that had come in elsewhere.

**Fix.** A command that changes the folder and the cluster first reads a replica's certificate, which names the new authority. The folder's own files take its word for that authority.

**Tests.** `TestTwoCopiesOfTheFolderInARotation`.

**Cost.** Such a command waits up to 2 s more if no replica answers.
