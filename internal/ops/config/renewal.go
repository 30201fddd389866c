package config

import (
	"cmp"
	"errors"
	"sync"

	"corvale.example/harrowgate/internal/proto/pki"
)

// A Renewal is a new certificate for a node's present key, and the authorities that the node is then to trust.
type Renewal struct {
	Certificates string `json:"certificates"` // in PEM
}

var renewing sync.Mutex

// GiveTo checks the renewal, writes it to a loaded credential's file, and has that credential adopt it.
// Only an authority that the credential trusts can make one, so whoever delivers it needs no trust. A caller may vouch for others.
func (r Renewal) GiveTo(own *pki.Credential, vouched ...pki.Pin) error {
	renewing.Lock()
	defer renewing.Unlock()
	next, err := own.Current().Successor([]byte(r.Certificates), nil, vouched...)
	if err != nil {
		return err
	}
	// A file that an operator has put there for the next start must not be lost, nor be left on the old authority.
	if onDisk, err := pki.Load(own.File); err != nil || !onDisk.SameGrant(own.AsIssued().Identity) {
		return cmp.Or(err, errOtherFile)
	}
	if err := WritePrivate(own.File, next.PEM()); err != nil {
		return err
	}
	own.Adopt(next)
	return nil
}

var errOtherFile = errors.New("its " + CredentialFile + " has been replaced since it started; restart it first")
