package pki

import (
	"crypto/x509"
	"slices"
)

// Hosts returns the names and addresses of the hosts for which a node's credential was issued.
func (c *Credential) Hosts() []string {
	cert, err := x509.ParseCertificate(c.cert.Certificate[0])
	if err != nil {
		return nil
	}
	hosts := slices.DeleteFunc(cert.DNSNames, func(name string) bool { return name == c.Role.ServerName() })
	for _, ip := range cert.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return hosts
}
