package registry

import (
	"crypto"
	"errors"
	"fmt"
	"os"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

const (
	// requestKeyFile has the key for which "authority request" has asked, until its certificate is installed.
	requestKeyFile = "request.key"
)

// SaveAuthority replaces the cluster's authority.
func (folder Folder) SaveAuthority(a *pki.Authority) error {
	if err := config.WritePrivate(folder.file(config.AuthorityKeyFile), a.PEM()); err != nil {
		return err
	}
	return config.WritePrivate(folder.file(config.AuthorityCertFile), a.CertificatePEM())
}

// RequestKey returns the key that awaits a utility's certificate. Its error wraps os.ErrNotExist if there is none.
func (folder Folder) RequestKey() (crypto.Signer, error) {
	text, err := os.ReadFile(folder.file(requestKeyFile))
	if err != nil {
		return nil, err
	}
	key, err := pki.ParseKey(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", folder.file(requestKeyFile), err)
	}
	return key, nil
}

// SaveRequestKey sets what RequestKey returns.
func (folder Folder) SaveRequestKey(key crypto.Signer) error {
	return config.WritePrivate(folder.file(requestKeyFile), pki.KeyPEM(key))
}

// DropRequestKey undoes SaveRequestKey.
func (folder Folder) DropRequestKey() error { return os.Remove(folder.file(requestKeyFile)) }

// CopySignerFiles gives a successor's folder what the signer needs beside the register.
func (folder Folder) CopySignerFiles(successor Folder) error {
	return errors.Join(folder.copyFactories(successor), folder.copySightings(successor), folder.copySigned(successor))
}
