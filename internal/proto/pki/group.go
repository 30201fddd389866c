package pki

import (
	"cmp"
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
		return peer.CheckGroup(g)
	}
	return config
}

// checkGroup is CheckGroup between two replicas. It also accepts the other side of a split, since a child copies its
// parent's log, and begins with its history. A replica must therefore check the group of any that it takes for a peer.
func (id Identity) checkGroup(own wire.Group) error {
	if id.Group.Index != own.Index && max(id.Group.Index, own.Index) >= max(own.Count, 1) && cmp.Or(id.Group.ID, id.Cluster) == cmp.Or(own.ID, id.Cluster) {
		return nil
	}
	return id.CheckGroup(own)
}

// CheckGroup refuses a replica of another group, or of this group before or after a salvage.
// It does not compare the number of groups, so a certificate stays good if that changes.
func (id Identity) CheckGroup(want wire.Group) error {
	switch got := id.Group; {
	case got.Index == want.Index && got.ID == want.ID:
		return nil
	case got.Index == want.Index && got.Several() == want.Several():
		return fmt.Errorf("%q holds history %x of group %d, and this side expects history %x: one of them is from before a salvage", id.Name, got.ID, got.Index, want.ID)
	default:
		return fmt.Errorf("%q is of group %d of %d, and this side expects group %d of %d", id.Name, got.Index, max(got.Count, 1), want.Index, max(want.Count, 1))
	}
}

// CheckLineup refuses a replica of another lineup.
func (id Identity) CheckLineup(want int) error {
	if id.Lineup != want {
		return fmt.Errorf("%q is of lineup %d of its group, and this side expects lineup %d: one of them is from before a resize", id.Name, id.Lineup, want)
	}
	return nil
}

// LineupName returns the name under which all certificates of a lineup are revoked, once it no longer serves.
func LineupName(g wire.Group, lineup int) string {
	return fmt.Sprintf("%s (all of lineup %d)", ReplicaNameIn(g, 0), lineup)
}
