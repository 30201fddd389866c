# A replaced cluster ran on until a client or its backup told it

**Found by** an independent test, by a model. It had been turned into a condition of the guarantees.

**How it showed.** After a promotion or a restore elsewhere, the old site came back. It acknowledged the writes of MQTT and HTTPS clients, which the successor never got.

**Cause.** Only Go and Python clients and the old backup process carried the statement.

**Fix.** Each of the successor's edges has the old edges' addresses, and makes a handshake with each every two seconds. Its certificate is the statement, so the old edge stops its replicas.
A gateway's credential for these visits would also stop a parent of 0.5.0. It was rejected, because a stolen edge would keep that credential after its own revocation.

**What remains.** Take two runs in which a whole site and its MQTT clients are cut off from all else. In one an operator outside replaces the cluster, and in the other nobody does. The site hears the same in both, and in the second it must take writes. Only a lease from outside could stop it, and that would stop healthy clusters too.

An independent test then showed that a standby had only the addresses from when it was made, or none. `promote` now sends its edges the current ones.

Reading the code showed three more gaps: a grandparent, addresses that were edited out of `cluster.toml`, and an edge from `add-edge`. The addresses came from that file alone, and went only to the edges of the moment.
Now `authority/` keeps those of the cluster's own edges and of its ancestors', and each successor inherits both. For a folder of 0.5.0, the edges' own folders show where they were.

**Tests.** `TestASuccessorStopsAParentThatComesBack`, `TestAPromotedStandbyStopsItsParent`, `TestASuccessorStopsItsGrandparent`, `TestASuccessorStopsAParentWhoseAddressesWereEditedOut` and `TestAnAddedEdgeIsToldOfTheParentsEdges`.

**Checked independently, by a model:** The argument holds for a parent that nothing can reach. It does not cover a parent of 0.5.0 that can be reached, since that stops when a gateway shows it the statement.
So the signer, every two seconds, and `restore finish` now make those visits as a gateway. They have the authority already, so no edge gets a second credential. A silent old site delays the finish by 2 s. See `TestASuccessorStopsAParentOfTheLastRelease`.

An independent test then showed that `authority retire` in the successor ended all this, since the parent knows no later authority. Each edge now keeps its first credential for the visits. See `TestASuccessorThatHasRetiredTheAuthorityStopsItsParent`.

That left the signer, `restore finish`, and edges that are added after the retirement. Now `retire` first has the old authority sign a visitor, which those show, and which further successors inherit. It is not valid for a server, so a thief cannot pose as an edge with it. One that expired at once was tried first, but the old edges end such a handshake before they read the statement. Keeping the old authority's key was rejected, since retiring is meant to be rid of it. A cluster whose authority 0.6.0 has retired has no visitor. See `TestTheSignerAndAnAddedEdgeStopTheParentAfterARetirement`.
