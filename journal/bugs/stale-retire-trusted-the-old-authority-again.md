# A repeated `retire` made the nodes trust a retired authority again

- **Found by:** an independent test, by a model.
- **How it showed:** After a finished rotation, another operator ran `authority retire` from a copy of the folder that was taken in it, while one node was down. The old authority's credentials could then write.
- **Cause:** The command began again at the stage in which both are trusted, and nodes accepted that step back.
- **Fix:** A node refuses such a certificate. The command sees that the cluster has finished, and only drops its own old authority.
- **Tests:** `TestANodeDoesNotTrustARetiredAuthorityAgain`, `TestTwoCopiesOfTheFolderInARotation`.
