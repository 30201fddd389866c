package pki

import (
	"crypto/x509"
	"strconv"
	"strings"
)

// EdgeID is the reverse of [EdgeName]. It reports false for any other name.
func EdgeID(name string) (int, bool) {
	id, err := strconv.ParseUint(strings.TrimPrefix(name, "edge-"), 10, 31)
	return int(id), err == nil && name == EdgeName(int(id))
}

// Serves reports whether the certificate was issued for a host.
func (c *Credential) Serves(host string) bool {
	cert, err := x509.ParseCertificate(c.cert.Certificate[0])
	return err == nil && cert.VerifyHostname(host) == nil
}
