package client

import (
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// edges takes a list of edges in turn, and judges when to stop trying them. Each
// client has its own order, so a lost edge's clients spread over all the others.
type edges struct {
	transport  Transport
	addrs      []string
	order      []int // of addrs
	current    int   // in order
	greeted    bool  // by any edge, ever
	mismatches int   // handshakes in a row that failed on a certificate or version
	trouble    error // why the last connection failed, if none has been greeted since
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
		transport = &TLSTransport{Config: cred.TLSConfig()}
	}
	return edges{transport: transport, addrs: addrs, order: rand.Perm(len(addrs))}, nil
}

func (e *edges) next() string {
	e.current = (e.current + 1) % len(e.order)
	return e.addr()
}

func (e *edges) addr() string { return e.addrs[e.order[e.current]] }

func (e *edges) succeeded() { e.greeted, e.trouble = true, nil }

// failed notes why the current connection ended. It returns an error if there
// is no point in trying again: an edge has refused the credential, or every
// edge has failed its handshake and none was ever reached. Once one has been,
// a failed handshake is more likely the operator's passing mistake.
func (e *edges) failed(err error) error {
	e.trouble = fmt.Errorf("edge %s: %w", e.addr(), err)
	if e.mismatches++; !mismatched(err) {
		e.mismatches = 0
	}
	refusal, _ := errors.AsType[*wire.Error](err)
	barred := refusal != nil && (refusal.Code == wire.CodeForbidden || refusal.Code == wire.CodeRevoked)
	if barred || !e.greeted && e.mismatches >= len(e.addrs) {
		return fmt.Errorf("%w: %w", ErrRejected, e.trouble)
	}
	return nil
}

// mismatched reports whether the peer is not an edge of this client's cluster
// and protocol version, or takes the client for no member of its own.
func mismatched(err error) bool {
	if refusal, ok := errors.AsType[*wire.Error](err); ok {
		return refusal.Code == wire.CodeVersion
	}
	if op, ok := errors.AsType[*net.OpError](err); ok {
		return op.Op == "remote error" // how crypto/tls reports the peer's alert
	}
	_, foreign := errors.AsType[*tls.CertificateVerificationError](err)
	_, notTLS := errors.AsType[tls.RecordHeaderError](err)
	return foreign || notTLS || errors.Is(err, wire.ErrVersion) || errors.Is(err, pki.ErrWrongRole)
}
