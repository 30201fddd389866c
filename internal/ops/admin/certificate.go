package admin

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// PathCertificate takes a config.Renewal, at a replica and at an edge.
const PathCertificate = "/v1/admin/certificate"

func (s *server) takeCertificate(_ context.Context, c call[config.Renewal]) (struct{}, error) {
	if err := c.body.GiveTo(s.own); err != nil {
		s.log.Warn("refused a certificate for this replica", "operator", c.by, "error", err)
		return struct{}{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	s.log.Info("this replica has a new certificate", "operator", c.by, "authority", s.own.Current().Issuer())
	return struct{}{}, nil
}

// A Node is a client of one replica or edge.
type Node struct {
	nodes
	tls *tls.Config
}

// NewNode returns a client of a replica's admin port or an edge's HTTPS port. Nothing is dialled yet.
func NewNode(credential *pki.Credential, role pki.Role, address string) Node {
	settings := credential.ClientTLS(role)
	return Node{newNodes(settings, []string{address}), settings}
}

// Close releases its connections.
func (n Node) Close() { n.http.CloseIdleConnections() }

// Certificate returns the one that the node presents.
func (n Node) Certificate(ctx context.Context) (*x509.Certificate, error) {
	conn, err := (&tls.Dialer{Config: n.tls}).DialContext(ctx, "tcp", n.homes[0].current())
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return conn.(*tls.Conn).ConnectionState().PeerCertificates[0], nil
}

// Post sends a node a request in JSON, and returns its answer.
func Post[T any](ctx context.Context, n Node, timeout time.Duration, path string, body any) (T, error) {
	return ask[T](ctx, n.nodes, 0, timeout, path, body)
}
