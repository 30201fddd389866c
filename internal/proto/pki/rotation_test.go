package pki

import (
	"crypto/tls"
	"strings"
	"testing"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// stagesOf returns an authority at each stage of a rotation, as read back from its file.
func stagesOf(t *testing.T) []*Authority {
	first := newAuthority(t)
	rotating := must(first.Rotate())
	stages := []*Authority{first, rotating, rotating.At(Rotation{Renewing, 1, 2}), rotating.At(Rotation{Stage: Retiring}), rotating.At(Rotation{})}
	for i, a := range stages {
		stages[i] = must(ParseAuthority(a.PEM()))
	}
	return stages
}

func renewalBy(a *Authority, c *Credential, id Identity) []byte {
	return must(a.Renew(c.Certificate().PublicKey, time.Hour, id)).PEM()
}

func TestEachStageOfARotationWorksBesideTheNext(t *testing.T) {
	stages := stagesOf(t)
	for i, own := range stages {
		for j, other := range stages {
			edge := must(Parse(issue(t, other, Identity{Name: "edge-0", Role: RoleEdge}).PEM()))
			for _, id := range []Identity{{Name: "gw", Role: RoleGateway}, {Name: "replica-0", Role: RoleReplica}} {
				_, _, err := handshake(t, must(Parse(issue(t, own, id).PEM())).ClientTLS(RoleEdge), edge.ServerTLS(id.Role))
				near, renewed := max(i-j, j-i) <= 1, id.Role == RoleGateway && (i == 0 && j <= 2 || i == 2 && j >= 2)
				if (near || renewed) && err != nil || max(i-j, j-i) == len(stages)-1 && err == nil {
					t.Errorf("a %s of stage %d at an edge of stage %d: %v", id.Role, i, j, err)
				}
			}
		}
	}
}

func TestASuccessorComesOnlyFromATrustedAuthority(t *testing.T) {
	stages := stagesOf(t)
	own := issue(t, stages[0], Identity{Name: "gw", Role: RoleGateway, Topics: []string{"a/"}})
	wider, reissued, renamed := own.Identity, own.Identity, own.Identity
	wider.Topics, reissued.Issued, renamed.Name = nil, own.Issued+1, "other"
	fromNew := renewalBy(stages[2], own, own.Identity)
	withoutOld := CertificatesPEM(must(ParseCertificates(fromNew))[:2]...)
	forger := *stages[0]
	forged := *forger.signers[0].cert
	key := must(NewKey())
	forged.PublicKey, forger.signers = key.Public(), []keyPair{{cert: &forged, key: key}}
	for _, bad := range []struct {
		text []byte
		why  string
	}{
		{renewalBy(newAuthority(t), own, own.Identity), "trusted authority"},
		{renewalBy(&forger, own, own.Identity), "trusted authority"},
		{fromNew, "trusted authority"},
		{withoutOld, "holds only 1"},
		{renewalBy(stages[0], own, wider), "other rights"},
		{renewalBy(stages[0], own, reissued), "time of issue"},
		{renewalBy(stages[0], own, renamed), "another name"},
		{renewalBy(stages[0], issue(t, stages[0], own.Identity), own.Identity), "its key"},
		{own.PEM(), "no newer"},
	} {
		if _, err := own.Successor(bad.text, nil); err == nil || !strings.Contains(err.Error(), bad.why) {
			t.Errorf("got %v, want an error with %q", err, bad.why)
		}
	}
	smuggled := append(fromNew, newAuthority(t).CertificatePEM()...) //nolint:gocritic // fromNew is not used again
	next, err := own.Successor(smuggled, nil, PinOf(stages[2].Certificates()[1]))
	if err != nil || len(next.Authorities()) != 2 {
		t.Fatalf("a renewal that an edge has vouched for, with a third authority beside it: %v", err)
	}
	if _, err := next.Successor(renewalBy(stages[0], next, next.Identity), nil); err == nil {
		t.Error("the old authority has made it drop the new one")
	}
}

// A client that resumed would not see the edge's new certificate, and one of a retired authority would get in.
func TestNoSessionIsResumedAcrossAStageOfARotation(t *testing.T) {
	stages := stagesOf(t)
	edge := issue(t, stages[0], Identity{Name: "edge-0", Role: RoleEdge})
	server := edge.ServerTLS(RoleGateway)
	edge.ResumeWith(server, [32]byte{1})
	listener := must(tls.Listen("tcp", "127.0.0.1:0", server))
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = conn.Write([]byte{0})
			conn.Close()
		}
	}()
	resumes := func(client *tls.Config) (bool, error) {
		conn, err := tls.Dial("tcp", listener.Addr().String(), client)
		if err != nil {
			return false, err
		}
		defer conn.Close()
		_, err = conn.Read(make([]byte, 1))
		return conn.ConnectionState().DidResume, err
	}
	var clients [2]*tls.Config
	for i := range clients {
		clients[i] = issue(t, stages[0], Identity{Name: "gw", Role: RoleGateway}).ClientTLS(RoleEdge)
		clients[i].ClientSessionCache = tls.NewLRUClientSessionCache(1)
		if must(resumes(clients[i])) || !must(resumes(clients[i])) {
			t.Fatal("only the second handshake should resume")
		}
	}
	for i, a := range stages[1:] {
		edge.Adopt(must(edge.Current().Successor(renewalBy(a, edge, edge.Identity), nil)))
		if i < 2 && (must(resumes(clients[0])) || !must(resumes(clients[0]))) {
			t.Errorf("at stage %q, only the second handshake should resume", a.Rotation().Stage)
		}
	}
	if _, err := resumes(clients[1]); err == nil {
		t.Error("a session of the retired authority was resumed")
	}
}

func FuzzParseDuringARotation(f *testing.F) {
	a := must(must(NewAuthority(false)).Rotate()).At(Rotation{Renewing, 1, 2})
	f.Add(a.PEM())
	f.Add(must(a.Issue(Identity{Name: "edge-0", Role: RoleEdge})).PEM())
	f.Fuzz(func(t *testing.T, text []byte) {
		if a, err := ParseAuthority(text); err == nil && must(ParseAuthority(a.PEM())).Rotation() != a.Rotation() {
			t.Error("an authority changed when it was saved")
		}
		if c, err := Parse(text); err == nil && !must(Parse(c.PEM())).SameGrant(c.Identity) {
			t.Error("a credential changed when it was saved")
		}
	})
}

func TestACopyOfAnAuthorityPredatesOnlyALaterSetOfTrustedOnes(t *testing.T) {
	stages := stagesOf(t)
	old, set := PinOf(stages[0].signers[0].cert), []int{0, 1, 1, 1, 2}
	for _, a := range stages {
		if cert := a.signers[0].cert; PinOf(cert) == old {
			cert.NotBefore = cert.NotBefore.Add(-time.Hour)
		}
	}
	for i, copied := range stages {
		for j, cluster := range stages {
			trusted := issue(t, cluster, Identity{Name: "replica-0", Role: RoleReplica}).Anchors()
			if got := copied.Predates(trusted); got != (set[i] < set[j]) {
				t.Errorf("a copy of stage %d, and a cluster at stage %d: %v", i, j, got)
			}
		}
	}
}

func TestAnAuthorityPredatesItsSuccessorThatBeginsEarlier(t *testing.T) {
	stages := stagesOf(t)
	first, last := stages[0], stages[len(stages)-1]
	now := time.Now()
	if !first.Predates([]Anchor{{last.Newest(), now.Add(-year)}}) || last.Predates([]Anchor{{first.Newest(), now}}) {
		t.Error("the authorities are ordered by their dates")
	}
}

func TestANodeDoesNotTrustARetiredAuthorityAgain(t *testing.T) {
	stages := stagesOf(t)
	node := issue(t, stages[4], Identity{Name: "replica-0", Role: RoleReplica})
	stale, err := stages[3].Renew(node.Certificate().PublicKey, year, node.Identity)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := node.Successor(stale.PEM(), nil); err == nil {
		t.Error("it has taken a certificate of the rotation that it has finished")
	}
}
