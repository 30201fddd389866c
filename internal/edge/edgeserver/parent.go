package edgeserver

import (
	"context"
	"crypto/tls"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/edge/accept"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A replaced cluster may come back at any time, and stock MQTT and HTTPS clients would write to it. So the successor's
// edges keep visiting the old edges. An edge's certificate is the statement, and a handshake is all that it takes to show it.

// visitPeriod is the pause between two visits.
const visitPeriod = 2 * time.Second

// firstCredentialFile, in an edge's folder, has the credential for those visits.
const firstCredentialFile = "parent-visitor.pem"

// visitParent does that until ctx ends, if the edge's cluster replaces another.
func visitParent(ctx context.Context, cfg config.Edge, warn func(string, ...any)) {
	if len(cfg.Credential.Replaces) == 0 {
		return
	}
	addresses, err := cfg.ParentEdges()
	if err != nil {
		warn("this edge cannot tell the cluster that its own has replaced to stop", "error", err)
	}
	if len(addresses) == 0 {
		return
	}
	first, err := firstCredential(cfg)
	if err != nil {
		warn("after a change of authority, this edge will not be able to stop the cluster that its own has replaced", "error", err)
	}
	visitors, err := cfg.Visitors()
	if err != nil {
		warn("this edge may not be able to stop the cluster that its own has replaced", "error", err)
	}
	visitors = slices.Concat([]*pki.Credential{cfg.Credential}, visitors, []*pki.Credential{first})
	if older, err := pki.Load(filepath.Join(cfg.Dir, config.OlderVisitorFile)); err == nil && older.Cluster == first.Cluster {
		visitors = append(visitors, older)
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	for _, address := range addresses {
		wg.Go(func() {
			for ctx.Err() == nil {
				admin.Visit(ctx, cfg.Cluster, visitors, address, nil)
				select {
				case <-ctx.Done():
				case <-time.After(visitPeriod):
				}
			}
		})
	}
}

// firstCredential returns a copy of the one that the edge had at its first visit. The old cluster knows no later authority.
func firstCredential(cfg config.Edge) (*pki.Credential, error) {
	file := filepath.Join(cfg.Dir, firstCredentialFile)
	first, err := pki.Load(file)
	if err != nil || first.Cluster != cfg.Credential.Cluster {
		if err = config.WritePrivate(file, cfg.Credential.PEM()); err == nil {
			first, err = pki.Load(file)
		}
	}
	if err != nil {
		return cfg.Credential, err
	}
	return first, nil
}

// hearVisits has the herald take the statement from the handshake of a successor's edge, which is then refused as usual.
func (h *herald) hearVisits(config *tls.Config) {
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		err := verify(state)
		if err != nil && len(state.PeerCertificates) > 0 {
			_ = h.take(state.PeerCertificates[0].Raw)
		}
		return err
	}
}

// takesOwnVisit ends a connection that is from this cluster's own search for the edges that it replaces, which is no client's mistake.
func (s *server) takesOwnVisit(conn *tls.Conn, socket *accept.Socket) bool {
	if len(s.config.Credential.Replaces) == 0 {
		return false
	}
	peer, err := pki.PeerIdentity(conn.ConnectionState())
	if err != nil || len(peer.Replaces) == 0 { // the handshake has refused another cluster's visitor
		return false
	}
	_ = socket.Close()
	return true
}
