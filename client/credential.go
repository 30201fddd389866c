package client

import (
	"crypto/tls"
	"errors"
)

// A Credential is a certificate, its key and the cluster's authority, as
// written by "harrowgate credential issue".
type Credential struct{}

// LoadCredential reads a credential from a PEM file.
func LoadCredential(path string) (*Credential, error) { return nil, errors.ErrUnsupported }

// ParseCredential reads a credential from PEM text.
func ParseCredential(pem []byte) (*Credential, error) { return nil, errors.ErrUnsupported }

// TLSConfig returns a configuration for talking to the cluster's edges.
func (c *Credential) TLSConfig() *tls.Config { return nil }
