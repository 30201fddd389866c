package pki

import (
	"crypto/tls"
	"fmt"

	"corvale.example/harrowgate/internal/proto/wire"
)

// GroupTLS is ClientTLS for the replicas of one group.
func (c *Credential) GroupTLS(g wire.Group) *tls.Config {
	config := c.ClientTLS(RoleReplica)
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := verify(state); err != nil {
			return err
		}
		peer, _ := PeerIdentity(state) // verify has read it
		return peer.checkGroup(g)
	}
	return config
}

// checkGroup refuses a replica of another group, or of this group before or after a salvage.
func (id Identity) checkGroup(want wire.Group) error {
	switch got := id.Group; {
	case got == want:
		return nil
	case got.Index == want.Index && got.Count == want.Count:
		return fmt.Errorf("%q holds history %x of group %d, and this side expects history %x: one of them is from before a salvage", id.Name, got.ID, got.Index, want.ID)
	default:
		return fmt.Errorf("%q is of group %d of %d, and this side expects group %d of %d", id.Name, got.Index, max(got.Count, 1), want.Index, max(want.Count, 1))
	}
}
