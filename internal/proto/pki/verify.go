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
	roots := config.RootCAs
	if roots == c.trust.pool { // the caller has not chosen others
		roots = c.Current().trust.pool
	}
	c = c.Current()
	leaf, now, issued := chain[0], config.Time(), c.Began()
	if now.Before(issued) || now.After(c.Expires) {
		now = issued
	}
	if _, err := leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: config.ServerName, CurrentTime: c.trust.notBefore(now, leaf)}); err != nil {
		return &tls.CertificateVerificationError{UnverifiedCertificates: chain, Err: err}
	}
	return nil
}

// ValidAt reports whether a server whose clock says t would take c for valid.
func (c *Credential) ValidAt(t time.Time) bool {
	c = c.Current()
	return !t.Before(c.Began().Add(-backdate)) && !t.After(c.Expires)
}
