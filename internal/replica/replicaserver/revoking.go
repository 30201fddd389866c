package replicaserver

import (
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/wire"
)

// checkHolders refuses a change whose revocation of one of the group's replicas would hit a machine that its author
// did not mean: one of a planned lineup, or one that has taken the place since the author looked. The caller holds the node.
func (s *server) checkHolders(change admin.Change) error {
	for index := range wire.MaxReplicas {
		name := host{s}.name(index)
		at := slices.IndexFunc(change.Revoke, func(r admin.Revocation) bool { return r.Name == name })
		if at < 0 || s.node.Revocations().Covers(name, change.Revoke[at].IssuedBefore-1) {
			continue
		}
		switch {
		case s.isResizing():
			return fmt.Errorf("%w: that would also revoke the new %s of the group's resize. Let the resize finish, which shuts out all the old replicas, or call it off first", admin.ErrInvalid, name)
		case change.Since == 0:
		case s.healer.core.IsDeciding():
			return fmt.Errorf("%w: a spare may be taking over from %s", admin.ErrNotServing, name)
		case s.isRevokedAfter(name, wire.Commit(change.Since)):
			return fmt.Errorf("%w: another machine has just taken over as %s; see \"harrowgate status\"", admin.ErrInvalid, name)
		}
	}
	return nil
}

func (s *server) isRevokedAfter(name string, after wire.Commit) bool {
	for _, r := range s.node.Revocations().Applied().After(after) {
		if r.Key == wire.KeyOf(name) {
			return true
		}
	}
	return false
}

// isResizing reports whether a lineup is planned whose replicas have the same names as these. The caller holds the node.
func (s *server) isResizing() bool {
	next := s.node.Lineups().Next
	return next.Number != 0 && !next.Splits
}

// unrevokedPredecessors returns the revocation of each machine that a working replica has followed without one,
// as happens when it is replaced onto another host in an outage. The caller holds the node.
func (s *server) unrevokedPredecessors() (due []wire.Revocation) {
	for index, at := range s.book.Moves() {
		name := host{s}.name(index)
		if at.Since == 0 || s.node.Revocations().Covers(name, at.Since-1) || at.Since > uint64(s.node.Date().UnixNano()) || s.isResizing() {
			continue
		}
		if status := s.node.Status(); status.IsPrimary && (index == s.config.Index || status.Peers[index].Live && status.Peers[index].Member) {
			due = append(due, wire.Revocation{Key: wire.KeyOf(name), IssuedBefore: at.Since})
		}
	}
	return due
}
