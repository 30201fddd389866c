package pki

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"slices"
	"time"
)

// maxAuthorities is how many a cluster has keys of at once: the old and the new one of a rotation.
const maxAuthorities = 2

// A Pin names an authority's certificate: the first 16 bytes of its SHA-256, in hexadecimal.
type Pin string

// PinOf returns the pin of a certificate.
func PinOf(cert *x509.Certificate) Pin {
	sum := sha256.Sum256(cert.Raw)
	return Pin(hex.EncodeToString(sum[:16]))
}

// trust is the authorities whose certificates a credential accepts.
type trust struct {
	authorities []*x509.Certificate // the credential's issuer comes first
	// above has the certificates by which a utility has signed those. Other
	// programs need them. Harrowgate accepts nothing that they have signed.
	above []*x509.Certificate
	pool  *x509.CertPool
}

func newTrust(authorities, above []*x509.Certificate) *trust {
	return &trust{authorities, above, Pool(authorities...)}
}

// Pool returns a pool of some certificates.
func Pool(certs ...*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, cert := range certs {
		pool.AddCert(cert)
	}
	return pool
}

// trustOf sorts the certificates that follow a credential's own. Its issuer is trusted.
// Any other is trusted only if that issuer has pinned it in the credential's certificate.
func trustOf(leaf *x509.Certificate, pins []Pin, ders [][]byte) (*trust, error) {
	certs, err := x509.ParseCertificates(slices.Concat(ders...))
	if err != nil {
		return nil, fmt.Errorf("authority certificate: %w", err)
	}
	if at := slices.IndexFunc(certs, func(cert *x509.Certificate) bool { return !cert.IsCA }); at >= 0 {
		return nil, fmt.Errorf("%q is not a cluster's authority", certs[at].Subject.CommonName)
	}
	issuer := slices.IndexFunc(certs, func(cert *x509.Certificate) bool {
		return bytes.Equal(leaf.AuthorityKeyId, cert.SubjectKeyId) && bytes.Equal(leaf.RawIssuer, cert.RawSubject)
	})
	if issuer < 0 {
		return nil, fmt.Errorf("its certificate was not issued by its authority, but by %q", leaf.Issuer.CommonName)
	}
	authorities, above := []*x509.Certificate{certs[issuer]}, []*x509.Certificate(nil)
	for _, cert := range certs {
		switch {
		case slices.ContainsFunc(authorities, cert.Equal):
		case slices.Contains(pins, PinOf(cert)):
			authorities = append(authorities, cert)
		default:
			above = append(above, cert)
		}
	}
	if len(authorities) < len(pins) {
		return nil, fmt.Errorf("its certificate names %d authorities, and it holds only %d of them", len(pins), len(authorities))
	}
	return newTrust(authorities, above), nil
}

func (t *trust) issuer() *x509.Certificate { return t.authorities[0] }

// notBefore returns the first time, from a given one on, at which a certificate and all the authorities have begun.
func (t *trust) notBefore(at time.Time, leaf *x509.Certificate) time.Time {
	for _, cert := range append([]*x509.Certificate{leaf}, t.authorities...) {
		if at.Before(cert.NotBefore) {
			at = cert.NotBefore
		}
	}
	return at
}

// verify returns the authority that has issued a certificate which is valid at a time.
func (t *trust) verify(cert *x509.Certificate, at time.Time) (*x509.Certificate, error) {
	chains, err := cert.Verify(x509.VerifyOptions{Roots: t.pool, CurrentTime: at, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	if err != nil {
		return nil, err
	}
	return chains[0][len(chains[0])-1], nil
}

func isSelfSigned(cert *x509.Certificate) bool { return bytes.Equal(cert.RawSubject, cert.RawIssuer) }

// Issuer returns the pin of the authority that has issued c.
func (c *Credential) Issuer() Pin { return PinOf(c.trust.issuer()) }

// Authorities returns the certificates by which c checks its peers. Its issuer's is the first.
func (c *Credential) Authorities() []*x509.Certificate { return slices.Clip(c.trust.authorities) }

// Chain is Authorities, followed by any certificates by which a utility has signed them.
func (c *Credential) Chain() []*x509.Certificate {
	return slices.Concat(c.trust.authorities, c.trust.above)
}
