package config

import (
	"crypto"
	"errors"
	"fmt"
	"os"

	"corvale.example/harrowgate/internal/proto/pki"
)

const (
	// requestKeyFile has the key for which "authority request" has asked, until its certificate is installed.
	requestKeyFile = "request.key"
)

// SaveAuthority replaces the cluster's authority.
func (c Cluster) SaveAuthority(a *pki.Authority) error {
	if err := WritePrivate(c.authorityFile(authorityKeyFile), a.PEM()); err != nil {
		return err
	}
	return WritePrivate(c.authorityFile(authorityCertFile), a.CertificatePEM())
}

// RequestKey returns the key that awaits a utility's certificate. Its error wraps os.ErrNotExist if there is none.
func (c Cluster) RequestKey() (crypto.Signer, error) {
	text, err := os.ReadFile(c.authorityFile(requestKeyFile))
	if err != nil {
		return nil, err
	}
	key, err := pki.ParseKey(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.authorityFile(requestKeyFile), err)
	}
	return key, nil
}

// SaveRequestKey sets what RequestKey returns.
func (c Cluster) SaveRequestKey(key crypto.Signer) error {
	return WritePrivate(c.authorityFile(requestKeyFile), pki.KeyPEM(key))
}

// DropRequestKey undoes SaveRequestKey.
func (c Cluster) DropRequestKey() error { return os.Remove(c.authorityFile(requestKeyFile)) }

// copySignerFiles gives a successor's folder what the signer needs beside the register.
func (c Cluster) copySignerFiles(successor Cluster) error {
	return errors.Join(c.copyFactories(successor), c.copySightings(successor), c.copySigned(successor))
}
