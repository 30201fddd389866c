package test

import (
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
)

// These tests show what holds at the limits of revocations and changes of authority.

func TestRetireWaitsForACopyThatOnlyARemovedEdgeHasMet(t *testing.T) {
	w := meetACopyAtOneEdge(t)
	w.command(argv("remove-edge 0 --timeout 50s"))
	w.commandFails(argv("authority retire"), "billing", "nothing was retired")
}

func TestRetireWaitsForACopyThatConnectsAgainAfterItsEdgeWasLost(t *testing.T) {
	w := meetACopyAtOneEdge(t)
	w.must(w.Edges[0].Kill())
	w.command(argv("remove-edge 0 --timeout 50s"))
	w.command(listOf("consume", "t", "--credential", w.path("copy.pem")))
	w.commandFails(argv("authority retire"), "billing", "nothing was retired")
}

// meetACopyAtOneEdge has a copy of a renewed credential connect to edge 0, while no signer runs.
func meetACopyAtOneEdge(t *testing.T) workbench {
	w := startCalm(t, local.Options{Replicas: 3, Edges: 2, Signer: true}).workbench()
	w.issueReader("billing", "")
	w.run("cp billing.pem copy.pem")
	w.command(argv("authority rotate --timeout 50s"))
	w.issueReader("billing", "")
	w.awaitSighting("billing.pem")
	w.must(w.Signer.Kill())
	w.useTheCopy()
	w.command(argv("authority status"), "billing")
	return w
}

func TestOnlyABackupFromAfterARotationReplacesALostAuthority(t *testing.T) {
	w := startCalm(t, oneSmallGroup).workbench()
	w.run("cp -a $GRID/authority backup")
	w.replaceAuthorityByForce()
	w.run("cp -a $GRID/authority later; rm -r $GRID/authority; cp -a backup $GRID/authority")
	w.commandFails(argv("authority rotate --key-lost"), "authority")
	w.run("rm -r $GRID/authority; cp -a later $GRID/authority")
	w.issueFile("gw", "gw.pem")
	w.run("since gw.pem", "commit")
}

// Like one of 0.5.0, the certificate does not name the revocations that its folder knew.
func TestANameThatIsIssuedAgainWhileAnotherGroupIsDownGetsIn(t *testing.T) {
	c := startCalm(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	name, other := inGroup("meter", 0), c.copyWithAuthority()
	c.issueByCommand(name + " --role gateway --topics t")
	c.command(argv("credential revoke --timeout 50s " + name))
	c.must(local.Each(c.Group(1), (*local.Replica).Kill))
	_, file := other.issueByCommand(name + " --role gateway --topics t")
	c.must(local.Each(c.Group(1), (*local.Replica).Start))
	c.ready()
	c.pipe("publish", "t", "--credential", file, "--timeout", "50s").send("x\n").end().exits(0)
}

func TestARevocationCoversAnOldFastCertificateThatNobodyKnowsOf(t *testing.T) {
	w := startCalm(t, oneSmallGroup).workbench()
	w.issueAhead("meter")
	w.command(argv("credential revoke meter --allow-unknown"))
	w.awaitRevoked("meter.pem")
	w.must(w.writesThoughRevoked(w.credentialIn("meter.pem")))
	w.command([]string{"credential", "inspect", "meter", "--file", w.path("meter.pem")}, "that certificate is revoked")

	// The name's next certificates work, and keeping one of them does not bring the old one back.
	w.issueFile("meter", "next.pem")
	w.run("since next.pem", "commit")
	w.issueFile("meter", "third.pem")
	w.command([]string{"credential", "revoke", "meter", "--keep", w.path("third.pem")})
	w.must(w.Edges[0].Kill(), w.Edges[0].Start())
	w.ready()
	w.awaitRevoked("next.pem")
	w.awaitRevoked("meter.pem")
	w.run("since third.pem", "commit")
}

func TestARevocationThatIsRepeatedAfterAnOutageCoversAnOldFastCertificate(t *testing.T) {
	w := start(t, oneSmallGroup).workbench()
	w.issueAhead("meter")
	w.must(w.EachReplica((*local.Replica).Kill))
	w.commandFails(argv("credential revoke meter --allow-unknown --timeout 1s"), "--again")
	w.must(w.EachReplica((*local.Replica).Start))
	w.command(argv("credential revoke --again --timeout 50s"))
	w.awaitRevoked("meter.pem")
}

func TestRetireRefusesIfAnEdgeWasRemovedWithItsHandshakes(t *testing.T) {
	w := meetACopyAtOneEdge(t)
	w.must(w.Edges[0].Kill())
	w.command(argv("remove-edge 0 --timeout 50s"))
	w.commandFails(argv("authority retire"), "nothing was retired")
	w.command(argv("authority status"), "lacks the last handshakes of edge-0")
}
