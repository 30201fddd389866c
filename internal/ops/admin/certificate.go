package admin

import (
	"context"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/smallstep/pkcs7"

	"corvale.example/harrowgate/internal/base/dial"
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
type Node struct{ nodes }

// NewNode returns a client of a replica's admin port or an edge's HTTPS port. Nothing is dialled yet.
func NewNode(credential *pki.Credential, role pki.Role, address string) Node {
	return Node{newNodes(credential.ClientTLS(role), []string{address})}
}

// Close releases its connections.
func (n Node) Close() { n.http.CloseIdleConnections() }

// Certificate returns the one that the node presents.
func (n Node) Certificate(ctx context.Context) (*x509.Certificate, error) {
	conn, err := dial.TLS(ctx, n.homes[0].current(), n.tls)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return conn.ConnectionState().PeerCertificates[0], nil
}

// Authorities returns the certificates that an edge gives EST clients, and that edge's identity.
func (n Node) Authorities(ctx context.Context) (edge pki.Identity, _ []*x509.Certificate, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+n.homes[0].current()+"/.well-known/est/cacerts", nil)
	if err != nil {
		return edge, nil, err
	}
	response, err := n.http.Do(request)
	if err != nil {
		return edge, nil, err
	}
	defer response.Body.Close()
	body := io.LimitReader(response.Body, maxAnswerBytes)
	if response.StatusCode != http.StatusOK {
		return edge, nil, decodeError(response, json.NewDecoder(body))
	}
	der, err := io.ReadAll(base64.NewDecoder(base64.StdEncoding, body))
	if err != nil {
		return edge, nil, err
	}
	message, err := pkcs7.Parse(der)
	if err != nil {
		return edge, nil, err
	}
	edge, err = pki.PeerIdentity(*response.TLS)
	return edge, message.Certificates, err
}

// Post sends a node a request in JSON, and returns its answer.
func Post[T any](ctx context.Context, n Node, timeout time.Duration, path string, body any) (T, error) {
	return ask[T](ctx, n.nodes, 0, timeout, path, body)
}
