package config

import (
	"bytes"
	"crypto"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"slices"

	"corvale.example/harrowgate/internal/proto/pki"
)

const (
	// requestKeyFile has the key for which "authority request" has asked, until its certificate is installed.
	requestKeyFile = "request.key"
	factoriesFile  = "factories.pem"
	// MaxFactories bounds the authorities whose devices may enrol. An edge names them all in each HTTPS handshake.
	MaxFactories = 64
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

// Factories returns the authorities that "enrol" has been given.
func (c Cluster) Factories() ([]*x509.Certificate, error) {
	text, err := os.ReadFile(c.authorityFile(factoriesFile))
	if errors.Is(err, os.ErrNotExist) || err == nil && len(bytes.Trim(text, "\ufeff \t\r\n")) == 0 {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	certs, err := pki.ParseCertificates(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.authorityFile(factoriesFile), err)
	}
	return certs, nil
}

// AddFactories adds to those.
func (c Cluster) AddFactories(added []*x509.Certificate) error {
	certs, err := c.Factories()
	if err != nil {
		return err
	}
	for _, cert := range added {
		if !slices.ContainsFunc(certs, cert.Equal) {
			certs = append(certs, cert)
		}
	}
	if len(certs) > MaxFactories {
		return fmt.Errorf("that would make %d factory authorities, and the most is %d; delete unused ones from %s", len(certs), MaxFactories, c.authorityFile(factoriesFile))
	}
	return WritePrivate(c.authorityFile(factoriesFile), pki.CertificatesPEM(certs...))
}

// copySignerFiles gives a successor's folder what the signer needs beside the register.
func (c Cluster) copySignerFiles(successor Cluster) error {
	factories, err := c.Factories()
	if len(factories) > 0 {
		err = successor.AddFactories(factories)
	}
	return errors.Join(err, c.copySightings(successor), c.copySigned(successor))
}
