package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"time"
)

// verifyServer checks a server's certificate as crypto/tls would under config, but for
// the time. That may be wrong by any amount, since a client learns the
// cluster's time only once it has connected. So:
//
//   - A certificate is never too new. That it exists shows that it has been issued.
//   - A time at which c itself is not valid is taken for a wrong one, and c's time of issue
//     takes its place. If c has in truth expired, the server refuses it.
func (c *Credential) verifyServer(chain []*x509.Certificate, config *tls.Config) error {
	if len(chain) == 0 {
		return errors.New("the server sent no certificate")
	}
	leaf, now, issued := chain[0], config.Time(), time.Unix(0, int64(c.Issued))
	if now.Before(issued) || now.After(c.Expires) {
		now = issued
	}
	for _, start := range []time.Time{leaf.NotBefore, c.root.cert.NotBefore} {
		if now.Before(start) {
			now = start
		}
	}
	if _, err := leaf.Verify(x509.VerifyOptions{Roots: config.RootCAs, DNSName: config.ServerName, CurrentTime: now}); err != nil {
		return &tls.CertificateVerificationError{UnverifiedCertificates: chain, Err: err}
	}
	return nil
}

// ValidAt reports whether a server whose clock says t would take c for valid.
func (c *Credential) ValidAt(t time.Time) bool {
	return !t.Before(time.Unix(0, int64(c.Issued)).Add(-backdate)) && !t.After(c.Expires)
}
