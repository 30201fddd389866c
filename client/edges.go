package client

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// mismatchGrace is how long every edge must have refused a client before that is
// reported as a rejection. The operator may be in the middle of a change.
const mismatchGrace = 4 * time.Second

// edges is a list of edges, and judges what their failures mean.
type edges struct {
	transport  Transport
	addrs      []string
	succession *succession
	greeted    bool  // by any edge, ever
	trouble    error // why the last connection failed, if none has been greeted since

	mismatches    map[int]bool // the edges whose last handshake failed on a certificate or version
	mismatchSince time.Time

	// A consumer takes the edges in turn. Each has its own order, so a lost
	// edge's consumers spread over all the others.
	order   []int // of addrs
	current int   // in order
}

func newEdges(addrs []string, cred *Credential, role pki.Role, transport Transport) (edges, error) {
	if len(addrs) == 0 {
		return edges{}, errors.New("no edge address was given")
	}
	if transport == nil {
		if cred == nil {
			return edges{}, errors.New("no credential was given")
		}
		if id := cred.inner; id.Role != role {
			return edges{}, fmt.Errorf("%w: credential %q has the role %s, and this needs a %s", ErrRejected, id.Name, id.Role, role)
		}
		for _, addr := range addrs {
			if _, _, err := net.SplitHostPort(addr); err != nil {
				return edges{}, fmt.Errorf("an edge is host:port: %w", err)
			}
		}
		transport = &UDPTransport{TLSTransport: TLSTransport{Config: cred.TLSConfig()}}
	}
	s := &succession{files: newStatementFiles(transport, cred), credential: cred}
	return edges{transport: transport, addrs: addrs, succession: s}, nil
}

func (e *edges) next() string {
	if e.order == nil {
		e.order = rand.Perm(len(e.addrs))
	}
	e.current = (e.current + 1) % len(e.order)
	return e.addr()
}

func (e *edges) addr() string { return e.addrs[e.order[e.current]] }

func (e *edges) succeeded() { e.greeted, e.trouble, e.mismatches = true, nil, nil }

// failed is failedAt for the edge that next returned.
func (e *edges) failed(err error) error { return e.failedAt(e.order[e.current], err) }

// failedAt notes why a connection ended. It returns [ErrRejected] if an edge has
// barred the credential, or if every edge has refused the handshake for a while
// and none was ever reached. Once one has been, that is more likely the
// operator's passing mistake.
func (e *edges) failedAt(edge int, err error) error {
	e.trouble = fmt.Errorf("edge %s: %w", e.addrs[edge], err)
	if alerted(err, "no application protocol") {
		e.trouble = fmt.Errorf("%w: that is not an edge's binary port, and may be its HTTPS or MQTT one", e.trouble)
	}
	switch {
	case !mismatched(err):
		delete(e.mismatches, edge)
	case len(e.mismatches) == 0:
		e.mismatches, e.mismatchSince = map[int]bool{edge: true}, time.Now()
	default:
		e.mismatches[edge] = true
	}
	if barred(err) || !e.greeted && len(e.mismatches) == len(e.addrs) && time.Since(e.mismatchSince) >= mismatchGrace {
		e.trouble = fmt.Errorf("%w: %w", ErrRejected, e.trouble)
		return e.trouble
	}
	return nil
}

// barred reports whether an edge has refused the credential for good.
func barred(err error) bool {
	refusal, _ := errors.AsType[*wire.Error](err)
	return refusal != nil && (refusal.Code == wire.CodeForbidden || refusal.Code == wire.CodeRevoked)
}

// alerted reports whether the peer has sent a TLS alert about a subject. Only its text tells alerts apart.
func alerted(err error, subject string) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "remote error" && strings.Contains(op.Err.Error(), subject)
}

// mismatched reports whether the peer is a Harrowgate node, but not an edge of
// this client's cluster and protocol version, or does not accept its certificate.
// A carrier's portal is no such node, and a wrong clock is the client's own.
func mismatched(err error) bool {
	if refusal, ok := errors.AsType[*wire.Error](err); ok {
		return refusal.Code == wire.CodeVersion
	}
	if alerted(err, "certificate") {
		return true
	}
	if failure, ok := errors.AsType[*tls.CertificateVerificationError](err); ok && len(failure.UnverifiedCertificates) > 0 {
		invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err)
		_, foreign := pki.IdentityOf(failure.UnverifiedCertificates[0])
		return foreign == nil && (!isInvalid || invalid.Reason != x509.Expired)
	}
	return errors.Is(err, wire.ErrVersion) || errors.Is(err, pki.ErrWrongRole)
}
