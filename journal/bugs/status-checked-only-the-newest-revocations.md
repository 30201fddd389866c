# `status` checked only the folder's newest revocations

**Found by** reading the code, by a model. It was a known issue.

**How it showed.** A revocation that the cluster had lost went unreported if a thousand newer ones were in force.

**Cause.** The check was limited to one request, to keep `status` quick.

**Fix.** It asks about all of them.

**Test.** `TestStatusFindsALapsedRevocationBehindManyNewerOnes`.

**Cost.** One request to each group for every thousand revocations in the folder.
