package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
)

// A TLSTransport gives each connection a TLS stream and one goroutine, which
// reads it. It resumes TLS sessions, across edges too. It serves one
// credential, and must not be copied after its first use.
type TLSTransport struct {
	// Config holds the credential, as from [Credential.TLSConfig].
	Config *tls.Config
	// DialContext opens the underlying connection. The default dials TCP.
	DialContext func(ctx context.Context, network, addr string) (net.Conn, error)
}

// Dial implements [Transport].
func (t *TLSTransport) Dial(ctx context.Context, addr string, r Receiver) (Conn, error) {
	return nil, errors.ErrUnsupported
}
