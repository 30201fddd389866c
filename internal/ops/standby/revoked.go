package standby

import (
	"context"
	"crypto/tls"
	"errors"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
)

// An order to start gives a node a new certificate, so none may go to a machine that an operator has given up.
// The revocations that the standby inherits do not count: they are of the old cluster's nodes, which have the same names.

var errRevoked = errors.New("the machine there has a revoked certificate; stop it, and start the one that has replaced it")

// refusingRevoked has a client's settings refuse such a machine.
func (c *Cluster) refusingRevoked(settings *tls.Config) *tls.Config {
	verify := settings.VerifyConnection
	settings.VerifyConnection = func(state tls.ConnectionState) error {
		if err := verify(state); err != nil {
			return err
		}
		id, err := pki.PeerIdentity(state)
		if before, _ := c.revoked.Load(id.Name); err == nil && before != nil && id.Issued < before.(uint64) {
			return errRevoked
		}
		return err
	}
	return settings
}

// inherited returns the revocations of its members' names that the promotion itself has put in force.
func (c *Cluster) inherited() folders.RevokedMembers {
	revoked := folders.RevokedMembers{}
	revoked.Join(folders.RevokedMembers(c.mark.ShutOut))
	for _, graft := range c.mark.Decided.Groups {
		revoked.Join(graft.Revoked)
	}
	return revoked
}

func (c *Cluster) noteRevoked(name string, before uint64) {
	if known, _ := c.revoked.Load(name); known == nil || known.(uint64) < before {
		c.revoked.Store(name, before)
	}
}

// readRevocations takes the replacements that the folder has made, and its revocations since the promotion.
func (c *Cluster) readRevocations() error {
	for place := range c.folder.Replicas {
		if made, unread := config.ReadMade(c.folder.ReplicaDir(place), c.folder.ID); unread == nil && made.IsReplacement() {
			c.noteRevoked(c.folder.ReplicaName(place), made.At)
		}
	}
	if c.mark.Decided == nil {
		return nil
	}
	recorded, err := registry.Of(c.folder).Revocations()
	inherited := c.inherited()
	for _, r := range recorded {
		if pki.IsReserved(r.Name) && r.Latest() > inherited[r.Name] {
			c.noteRevoked(r.Name, r.Latest())
		}
	}
	return err
}

// askRevocations adds those of the groups that serve, which other operators may have made.
func (c *Cluster) askRevocations(ctx context.Context) {
	if c.mark.Decided == nil {
		return
	}
	groups, err := admin.OpenGroups(c.folder)
	if err != nil {
		return
	}
	defer groups.Close()
	names, inherited := folders.Members(c.folder), c.inherited()
	answers, _ := admin.AskGroups(groups, func(g *admin.Client) (admin.Revoked, error) { return g.Revoked(ctx, g.Glance(ctx), names) })
	for _, has := range answers {
		for i, before := range has.Before {
			if before > inherited[names[i]] {
				c.noteRevoked(names[i], before)
			}
		}
	}
}
