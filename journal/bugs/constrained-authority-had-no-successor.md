# A cluster under an authority that limits URIs could not be recovered

- **Found by:** an independent test, by a model.
- **How it showed:** The utility's intermediate allowed only the cluster's id as a URI's host, as the reference permits. `restore` and `salvage` exited 0, and no certificate of the new cluster was valid.
- **Cause:** A successor has a new id, which was the host.
- **Fix:** Under such an authority the host stays the allowed id. The fragment has the real one, and the clusters that it replaces.
- **Rejected:** Refusing such an intermediate would not help a cluster that has one. Its devices trust no other.
- **Test:** `TestASuccessorWorksUnderAnAuthorityThatAllowsOnlyItsParentsID`.
- **Cost:** Clients of 0.5.0 do not learn from such a successor that its parent is replaced. One that finds a newer client's `.replaced` file takes the successor for the parent, and refuses it. `TestAReleasesClientAcceptsAConstrainedSuccessorThatANewerOneHasMet` is expected to fail.
