// Package revoking revokes certificates for an operator.
//
// The cluster's logs own the revocations, and the groups pass them to each other. The operator's folder
// keeps a record of those that were asked for from it, which is all that is left of them if every
// machine is lost or put back. Only [Revoker.Again] and a salvage ever commit anything from that record.
package revoking

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
)

// A Revoker works on one cluster, from one folder.
type Revoker struct {
	Cluster config.Cluster
	Groups  admin.Groups
	Timeout time.Duration // of each step
	// Warn is told if the folder cannot record a revocation, which does not stand in its way.
	Warn func(error)

	postdated bool // see admin.Change
}

// Revoke succeeds only when every group has all the revocations, and returns a commit number of the first
// group at or after them. It asks all groups at once, so one that is down delays no other.
func (r Revoker) Revoke(ctx context.Context, list []admin.Revocation) (commit uint64, _ error) {
	r.Record(list...)
	results, err := admin.AskGroups(r.Groups, func(c *admin.Client) (progress, error) { return r.commit(ctx, c, list) })
	everywhere, somewhere, refused := len(list), 0, true
	for _, p := range results {
		everywhere, somewhere, refused = min(everywhere, p.done), max(somewhere, p.done), refused && p.refused
	}
	// A folder that cannot be written keeps them as pending, which is safe.
	_ = registry.Of(r.Cluster).RecordRevocations(registry.RevocationApplied, recordsOf(list[:everywhere]))
	switch {
	case refused:
		r.Strike(list[somewhere:]...)
	case everywhere == len(list):
	case somewhere == len(list):
		err = fmt.Errorf("%w. It is in force in the other groups, which pass it on. Until you run \"harrowgate credential revoke --again\" it is listed as pending", err)
	default:
		err = fmt.Errorf("%w. The rest is pending, and NOT in force: when the cluster is back, run \"harrowgate credential revoke --again\"", err)
	}
	return results[0].commit, err
}

// Record notes in the folder that revocations have been asked for.
func (r Revoker) Record(list ...admin.Revocation) {
	if err := registry.Of(r.Cluster).RecordRevocations(registry.RevocationAsked, recordsOf(list)); err != nil {
		r.Warn(fmt.Errorf("the folder cannot record this revocation, so repeat it after any restore or salvage: %w", err))
	}
}

// Strike notes in the folder that the cluster has refused revocations. If that fails they stay pending, which is safe.
func (r Revoker) Strike(list ...admin.Revocation) {
	_ = registry.Of(r.Cluster).RecordRevocations(registry.RevocationRefused, recordsOf(list))
}

func recordsOf(list []admin.Revocation) []registry.Revocation {
	records := make([]registry.Revocation, len(list))
	for i, r := range list {
		records[i] = registry.Revocation(r)
	}
	return records
}

// progress is how far one group has got with a list.
type progress struct {
	done    int
	commit  uint64
	refused bool // it will not take the rest
}

func (r Revoker) commit(ctx context.Context, c *admin.Client, list []admin.Revocation) (p progress, _ error) {
	for chunk := range slices.Chunk(list, admin.MaxRevoke) {
		step, cancel := context.WithTimeout(ctx, r.Timeout)
		isAhead := func(each admin.Revocation) bool { return each.IssuedBefore > latestRevocable(time.Now()) }
		changed, err := c.Commit(step, admin.Change{Revoke: chunk, Postdated: r.postdated && slices.ContainsFunc(chunk, isAhead)})
		cancel()
		if err != nil {
			p.refused = errors.Is(err, admin.ErrInvalid)
			return p, fmt.Errorf("%w (%d of %d names are known to be revoked; it is safe to run this again)", err, p.done, len(list))
		}
		p.done, p.commit = p.done+len(chunk), changed.Commit
	}
	step, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	return p, c.AwaitRevocationsSaved(step, p.commit)
}

// Lacking names those whose revocation the folder has recorded, and a group lacks. It changes nothing, and names none if
// the group has no primary.
func (r Revoker) Lacking(ctx context.Context, c *admin.Client, overview admin.Overview) (names []string, _ error) {
	recorded, err := registry.Of(r.Cluster).Revocations()
	recorded = slices.DeleteFunc(recorded, func(n registry.RevokedName) bool { return r.isOtherGroupsReplica(c.Group.Index, n.Name) })
	if err != nil || len(recorded) == 0 || overview.Primary == nil {
		return nil, err
	}
	has, err := c.Revoked(ctx, overview, namesOf(recorded))
	for i := 0; err == nil && i < len(recorded); i++ {
		if has.Before[i] < recorded[i].Latest() {
			names = append(names, recorded[i].Name)
		}
	}
	return names, err
}

func namesOf(recorded []registry.RevokedName) []string {
	names := make([]string, len(recorded))
	for i, n := range recorded {
		names[i] = n.Name
	}
	return names
}
