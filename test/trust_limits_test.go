package test

import (
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
)

// These tests show what still goes wrong with revocations and changes of authority.

func TestRetireWaitsForACopyThatOnlyARemovedEdgeHasMet(t *testing.T) {
	w := meetACopyAtOneEdge(t)
	w.command(argv("remove-edge 0 --timeout 50s"))
	w.commandFails(argv("authority retire"), "billing", "nothing was retired")
}

func TestRetireWaitsForACopyThatOnlyALostEdgeHasMet(t *testing.T) {
	w := meetACopyAtOneEdge(t)
	w.must(w.Edges[0].Kill())
	w.command(argv("remove-edge 0 --timeout 50s"))
	knownbug.Expect(t, mentions(w.command(argv("authority status")), listOf("billing")))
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

func TestAnAuthorityThatIsLostAfterARetirementCanBeReplaced(t *testing.T) {
	w := startCalm(t, oneSmallGroup).workbench()
	w.run("cp -a $GRID/authority backup")
	w.replaceAuthorityByForce()
	w.run("rm -r $GRID/authority; cp -a backup $GRID/authority")
	_, err := w.tryCommand(argv("authority rotate --key-lost")...)
	knownbug.Expect(t, err)
}

// Like one of 0.5.0, the certificate does not name the revocations that its folder knew.
func TestARevocationCoversAnOldFastCertificateThatNobodyKnowsOf(t *testing.T) {
	w := startCalm(t, oneSmallGroup).workbench()
	w.issueAhead("meter")
	w.command(argv("credential revoke meter --allow-unknown"))
	knownbug.Expect(t, w.writesThoughRevoked(w.credentialIn("meter.pem")))
}
