package folders

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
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

// checkSupersedes fails unless a replica's next certificate would be dated after its present one. Only then can a revocation tell the two apart.
func checkSupersedes(c config.Cluster, place int) error {
	if before := time.Unix(0, int64(ownRevocation(c, c.ReplicaName(place)))); time.Until(before) > 0 && c.MovedAt[c.ReplicaName(place)] < uint64(before.UnixNano()) {
		return fmt.Errorf("%s is revoked through %s, and cannot be replaced until then; check this machine's clock, or let a spare take over", c.ReplicaName(place), before.UTC().Format(time.RFC3339))
	}
	return nil
}
