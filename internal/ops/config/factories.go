package config

import (
	"bytes"
	"crypto/x509"
	"encoding/json"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
)

// TakeNewestFactories gives c the factories of whichever copy of a folder changed them last,
// but for those that any copy has deleted. Copying or removing a file hides when it was changed.
func (c Cluster) TakeNewestFactories(copies []Cluster) error {
	var newest time.Time
	from := copies[0]
	for _, other := range copies {
		if info, err := os.Stat(other.authorityFile(factoriesFile)); err == nil && info.ModTime().After(newest) {
			newest, from = info.ModTime(), other
		}
	}
	factories, err := from.Factories()
	for _, other := range copies {
		factories = slices.DeleteFunc(factories, func(factory *x509.Certificate) bool {
			deleted, unread := other.hasDeleted(factory)
			err = errors.Join(err, unread)
			return deleted
		})
	}
	return errors.Join(err, WritePrivate(c.authorityFile(factoriesFile), pki.CertificatesPEM(factories...)))
}

// LacksFactoriesOf names the factories that c does not trust, and any of some readable folders does.
func (c Cluster) LacksFactoriesOf(others []Cluster) (names []string) {
	own, _ := c.Factories()
	for _, other := range others {
		theirs, _ := other.Factories()
		for _, factory := range theirs {
			if !slices.ContainsFunc(own, factory.Equal) {
				own, names = append(own, factory), append(names, factory.Subject.String())
			}
		}
	}
	return names
}

// hasDeleted reports whether c lacks a factory that its register names.
func (c Cluster) hasDeleted(factory *x509.Certificate) (named bool, _ error) {
	trusted, err := c.Factories()
	if err != nil || slices.ContainsFunc(trusted, factory.Equal) {
		return false, err
	}
	pin, err := json.Marshal(pki.PinOf(factory))
	if err != nil {
		return false, err
	}
	err = c.readRegister(func(r *registerReader) error {
		return r.each(0, func(line []byte) error {
			if named = bytes.Contains(line, pin); named {
				return io.EOF
			}
			return nil
		})
	})
	return named, err
}
