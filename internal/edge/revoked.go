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
	c.revoked[r.Key] = r.IssuedBefore
	if r.IssuedBefore >= c.revokedElsewhere[r.Key] {
		delete(c.revokedElsewhere, r.Key)
	}
	c.cutOff(now, r)
}

// RevokedElsewhere takes another group's revocations, which the core's own group may lack. They apply to clients
// only, since a group that was restored may be running on replicas' certificates that it had replaced.
func (c *Core) RevokedElsewhere(now time.Duration, list []wire.Revocation) {
	for _, r := range list {
		if r.IssuedBefore > c.clientsRevokedBefore(r.Key) {
			c.revokedElsewhere[r.Key] = r.IssuedBefore
			c.cutOff(now, r)
		}
	}
}

func (c *Core) clientsRevokedBefore(key wire.Key) uint64 {
	return max(c.revoked[key], c.revokedElsewhere[key])
}

// cutOff ends the connections and the listening of revoked certificates.
func (c *Core) cutOff(now time.Duration, r wire.Revocation) {
	c.newlyRevoked, c.revocations = append(c.newlyRevoked, wire.ReaderOf(r.Key)), c.revocations+1
	if cred := c.credentials.find(r.Key); cred != nil {
		for _, conn := range slices.Clone(cred.conns) {
			if conn.identity.isRevoked(r.Key, c.clientsRevokedBefore) {
				c.disconnect(now, conn, revokedError(conn.identity.Name))
			}
		}
	}
}

func revokedError(name string) *wire.Error {
	return &wire.Error{Code: wire.CodeRevoked, Text: fmt.Sprintf("this certificate of %q is revoked", name)}
}

// CheckRevoked returns an error if the core's own group has revoked a certificate.
func (c *Core) CheckRevoked(identity Identity) error {
	if identity.isRevoked(wire.KeyOf(identity.Name), func(key wire.Key) uint64 { return c.revoked[key] }) {
		return revokedError(identity.Name)
	}
	return nil
}
