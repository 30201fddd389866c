package pki

import (
	"crypto/x509"
	"errors"

	"corvale.example/harrowgate/internal/proto/wire"
)

// The salvage of one group gives its replicas certificates for a later history. That is the authority's word that the history is
// meant to replace the earlier ones. Once the history serves, a replica signs that it does, so a salvage that was never started replaces nothing.
const historyPurpose = "harrowgate: this history of the group serves, version 1"

// StateHistory returns a replica's statement that the history in its certificate serves.
func (c *Credential) StateHistory() ([]byte, error) { return c.Sign(historyPurpose, nil) }

// HistoryStated returns the group of c's cluster, with its history, of which a replica has made a statement.
// A statement stays true when its certificate has expired or is revoked.
func (c *Credential) HistoryStated(statement []byte) (wire.Group, error) {
	parts := wire.NewCursor(statement)
	cert, err := x509.ParseCertificate(parts.Bytes(int(parts.U16()))) // a spare's claim to a seat, which anybody can make, fails here
	if err != nil {
		return wire.Group{}, errors.Join(errNoHistory, err)
	}
	signer, _, err := c.Verify(historyPurpose, statement, c.Current().trust.notBefore(cert.NotBefore, cert))
	if err != nil || signer.Role != RoleReplica || signer.Group.ID == [16]byte{} {
		return wire.Group{}, errors.Join(errNoHistory, err)
	}
	return signer.Group, nil
}

var errNoHistory = errors.New("it is not a replica's statement that its group's history serves")
