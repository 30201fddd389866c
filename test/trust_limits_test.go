package test

import (
	"os"
	"path/filepath"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/replica/blocklist"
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

func TestASalvageKeepsARevocationWhoseOnlyCopyIsDamaged(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	thief := c.issue("thief", pki.RoleGateway)
	c.agree()
	putBack := c.copyGroup(0)
	c.revokeUnrecorded(thief)
	file := filepath.Join(c.Config.ReplicaDir(0), blocklist.FileName)
	c.eventually("the survivor has stored the revocation", func() error {
		if fileText(file) == "" {
			return os.ErrNotExist
		}
		return nil
	})
	putBack()
	c.dropBlocklists(c.Replicas[1:]...)
	c.must(os.WriteFile(file, make([]byte, len(fileText(file))), 0o600))
	c.must(mentions(c.goBack(0), listOf(blocklist.FileName)))
	c.ready()
	knownbug.Expect(t, c.writesThoughRevoked(thief))
}
