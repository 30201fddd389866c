package client

import (
	"crypto/tls"

	"corvale.example/harrowgate/internal/proto/pki"
)

// A Credential is a certificate, its key and the cluster's authority, as
// written by "harrowgate credential issue".
type Credential struct{ inner *pki.Credential }

// LoadCredential reads a credential from a PEM file.
func LoadCredential(path string) (*Credential, error) { return wrapCredential(pki.Load(path)) }

// ParseCredential reads a credential from PEM text.
func ParseCredential(pem []byte) (*Credential, error) { return wrapCredential(pki.Parse(pem)) }

func wrapCredential(inner *pki.Credential, err error) (*Credential, error) {
	if err != nil {
		return nil, err
	}
	return &Credential{inner}, nil
}

// Name returns the name by which the cluster knows the credential.
func (c *Credential) Name() string { return c.inner.Name }

// TLSConfig returns a configuration for talking to the cluster's edges.
func (c *Credential) TLSConfig() *tls.Config { return c.inner.ClientTLS(pki.RoleEdge) }
