# Stores' own answers stopped a backup or the archive

- **Found by:** an independent test, by a model.
- **How it showed:** Behind a proxy that imitates each store: 404 for the deletion of a missing object let no backup begin. 403 for a missing object, or for one in a cold class, stopped the archive and then writes, and left a reader waiting. A front end that answered 503 on open connections hid its replacement. `AWS_REGION` in one of two shells made one URL two stores.
- **Cause:** `bucket` knew only Amazon's answers to keys with every right, kept its connections, and put the region in a store's name.
- **Fix:** That deletion succeeds. A denied or cold object is *withheld*, if the same keys can get the catalog: the prover then has the volume copied again, and a reader gets an error without a cursor, since its records may be intact. A server's error renews the connections, at most once a second. Stores are compared without the region.
- **Cost:** A store that throttles with 503 costs new connections.
- **Test:** `TestDeletingAMissingObjectSucceedsWhereTheServerRefusesThat`, `TestADeniedOrColdObjectIsWithheldAndNotMissing`, `TestReadersGetNoCursorPastADeniedOne`, `TestAConnectionOnWhichTheServerFailsIsGivenUp`, `TestTheArchiveIsFilledThoughItsURLHasAnotherRegion`. No cloud's store was tried.
