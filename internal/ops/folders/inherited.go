package folders

import (
	"os"
	"path/filepath"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/replica/blocklist"
	"corvale.example/harrowgate/internal/replica/broker"
)

// A new history inherits the revocations of its members' names. Other machines' clocks have dated those,
// as when a replica was rebuilt on a spare, so they may lie ahead of the clock that dates the new certificates.

// RevokedMembers has the time before which each member's certificates are refused, in Unix nanoseconds.
type RevokedMembers map[string]uint64

// RevokedAmong returns what a list has for some names. It leaves out those that no date gets past.
func RevokedAmong(list *blocklist.List, names []string) RevokedMembers {
	revoked := RevokedMembers{}
	for _, name := range names {
		if before := list.RevokedBefore(name); before != 0 && before != broker.ForGood {
			revoked[name] = before
		}
	}
	return revoked
}

// Join adds another's.
func (r RevokedMembers) Join(other RevokedMembers) {
	for name, before := range other {
		r[name] = max(r[name], before)
	}
}

// revokedIn reads the blocklist in a replica's folder, which need not have one.
func revokedIn(c config.Cluster, place int) RevokedMembers {
	data, _ := os.ReadFile(filepath.Join(c.ReplicaDir(place), blocklist.FileName))
	list, err := blocklist.Decode(c.ReplicaDir(place), data)
	if err != nil || list.Cluster() != c.ID {
		return nil
	}
	return RevokedAmong(list, Members(c))
}

// ownRevocation returns what a replica's own folder has for its name, and 0 for any other member.
func ownRevocation(c config.Cluster, name string) uint64 {
	for place := range c.Replicas {
		if c.ReplicaName(place) == name {
			return revokedIn(c, place)[name]
		}
	}
	return 0
}

// latestDate returns the latest that a replica's present certificate is known to have. Its successor's must be later, so that a revocation can tell the two apart.
func latestDate(c config.Cluster, place int) uint64 {
	name := c.ReplicaName(place)
	latest := max(c.MovedAt[name], ownRevocation(c, name))
	if present, err := pki.Load(c.CredentialPath(name)); err == nil {
		latest = max(latest, present.Issued)
	}
	return latest
}
