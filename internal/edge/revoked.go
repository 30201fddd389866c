package edge

import (
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// revoke refuses a name's older certificates, and cuts their connections.
func (c *Core) revoke(now time.Duration, r wire.Revocation) {
	if r.IssuedBefore <= c.revoked[r.Key] {
		return
	}
	c.revoked[r.Key], c.newlyRevoked = r.IssuedBefore, append(c.newlyRevoked, wire.ReaderOf(r.Key))
	if cred := c.credentials.find(r.Key); cred != nil {
		for _, conn := range slices.Clone(cred.conns) {
			if conn.identity.Issued < r.IssuedBefore {
				c.disconnect(now, conn, revokedError(conn.identity.Name))
			}
		}
	}
}

func revokedError(name string) *wire.Error {
	return &wire.Error{Code: wire.CodeRevoked, Text: fmt.Sprintf("this certificate of %q is revoked", name)}
}

// CheckRevoked returns an error if a certificate is revoked.
func (c *Core) CheckRevoked(identity Identity) error {
	if identity.Issued < c.revoked[wire.KeyOf(identity.Name)] {
		return revokedError(identity.Name)
	}
	return nil
}
