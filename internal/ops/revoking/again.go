package revoking

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/replica/broker"
)

// shownProblems bounds those in an error.
const shownProblems = 10

// Repeated is the result of Again.
type Repeated struct {
	Names     int    // that have a recorded revocation
	Committed int    // of those, the most that one group lacked
	Commit    uint64 // in the first group, a number at or after them all
}

// Again gives every group those of the folder's revocations that it lacks, because it was out of reach
// or has been restored. It calls first before the first group gets any: revoking the last certificate of a
// gateway ends the hold on its commands, so that group must have heard of any newer one.
func (r Revoker) Again(ctx context.Context, first func(context.Context) error) (done Repeated, _ error) {
	recorded, err := registry.Of(r.Cluster).Revocations()
	if err != nil || len(recorded) == 0 {
		return done, err
	}
	uncovered := r.coverAgain(ctx, recorded)
	groups, err := admin.AskGroups(r.Groups, func(c *admin.Client) (held, error) { return r.againIn(ctx, c, recorded, first) })
	err = cmp.Or(err, uncovered)
	done = Repeated{Names: len(recorded), Commit: groups[0].commit}
	for _, g := range groups {
		done.Committed = max(done.Committed, g.committed)
	}
	if slices.ContainsFunc(groups, func(g held) bool { return g.before == nil }) {
		return done, err
	}
	return done, errors.Join(err, r.coverOldAgain(ctx, recorded), r.recordOutcomes(recorded, groups))
}

// held is what one group has afterwards.
type held struct {
	before    []uint64 // for each recorded name; nil if that is not known
	limit     uint64   // the latest time that the group accepts
	committed int
	commit    uint64
}

func (r Revoker) againIn(ctx context.Context, c *admin.Client, recorded []registry.RevokedName, first func(context.Context) error) (held, error) {
	step, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	primary, err := c.Primary(step)
	if err != nil {
		return held{}, err
	}
	has, err := c.Revoked(ctx, c.Glance(ctx), namesOf(recorded))
	if err != nil {
		return held{}, err
	}
	g := held{before: has.Before, limit: latestRevocable(has.Date), commit: primary.Commit}
	unnamed := make(map[string]bool, len(has.Unnamed))
	for _, name := range has.Unnamed {
		unnamed[name] = c.Group.Index == 0 // which has the holds
	}
	var lacking, repeated []admin.Revocation
	var problems []error
	for i, n := range recorded {
		switch due := n.Due(g.limit); {
		case due == g.before[i] && unnamed[n.Name]:
			repeated = append(repeated, admin.Revocation{Name: n.Name, IssuedBefore: due})
		case due <= g.before[i]:
		case r.isOtherGroupsReplica(c.Group.Index, n.Name):
			g.before[i] = due // that group decides, and passes it on
		case due > g.limit:
			problems = append(problems, notReached(n.Name, due))
		default:
			due, err := r.spareReplica(ctx, c, n, due)
			if err != nil {
				problems = append(problems, err)
			}
			if due > g.before[i] {
				lacking, g.before[i] = append(lacking, admin.Revocation{Name: n.Name, IssuedBefore: due}), due
			}
		}
	}
	if len(lacking)+len(repeated) > 0 && c.Group.Index == 0 {
		if err := first(ctx); err != nil && len(repeated) > 0 {
			problems, repeated = append(problems, err), nil // they are in force, and so can wait
		}
	}
	if len(lacking)+len(repeated) > 0 {
		p, err := r.commit(ctx, c, slices.Concat(lacking, repeated))
		if err != nil {
			return held{}, err
		}
		g.commit, g.committed = p.commit, len(lacking)
	}
	return g, errors.Join(problems[:min(len(problems), shownProblems)]...)
}

// latestRevocable returns the latest time that a revocation may have at a date.
func latestRevocable(date time.Time) uint64 {
	return uint64(date.Add(broker.RevocationLead).UnixNano())
}

// FormatTime writes the time of a revocation, or of a certificate's issue.
func FormatTime(unixNanos uint64) string {
	return time.Unix(0, int64(unixNanos)).UTC().Format(time.RFC3339)
}

func notReached(name string, before uint64) error {
	return fmt.Errorf("that of %q is dated %s, which the cluster's clock has not reached", name, FormatTime(before))
}

// replicaNamed returns the group and index of the replica that has a name.
func (r Revoker) replicaNamed(name string) (group, index int, found bool) {
	for place := range r.Cluster.Replicas {
		if strings.HasPrefix(name, "replica-") && r.Cluster.ReplicaName(place) == name {
			g, index := r.Cluster.Seat(place)
			return g.Index, index, true
		}
	}
	return 0, 0, false
}

func (r Revoker) isOtherGroupsReplica(group int, name string) bool {
	own, _, found := r.replicaNamed(name)
	return found && own != group
}

// spareReplica returns how much of a name's revocation may be committed, and why not all. Shutting out a replica
// that is in use could stop the cluster. One that answers with an old certificate was restored, or came back after
// "replace", so its pending revocations are struck out. One that is silent may be restarting, so they wait.
func (r Revoker) spareReplica(ctx context.Context, c *admin.Client, n registry.RevokedName, due uint64) (uint64, error) {
	_, index, found := r.replicaNamed(n.Name)
	if !found {
		return due, nil
	}
	byName := fmt.Sprintf("harrowgate credential revoke %s --keep %q", n.Name, r.Cluster.CredentialPath(n.Name))
	status, _ := c.ReplicaStatus(ctx, index)
	switch issued := status.CertificateIssued; {
	case issued >= due || issued == 0 && n.Applied == due:
		return due, nil
	case issued == 0:
		return n.Applied, fmt.Errorf("%s has yet to answer with its new certificate, so the old one is NOT revoked. To shut the old machine out now, run: %s", n.Name, byName)
	}
	var abandoned []registry.Revocation
	for _, t := range n.Pending {
		if t > status.CertificateIssued {
			abandoned = append(abandoned, registry.Revocation{Name: n.Name, IssuedBefore: t})
		}
	}
	return 0, errors.Join(fmt.Errorf("%s is running with its old certificate, so that was NOT revoked. Give it its new node.pem, and then run: %s", n.Name, byName),
		registry.Of(r.Cluster).RecordRevocations(registry.RevocationRefused, abandoned))
}

// recordOutcomes records the pending revocations that every group now has. It strikes out those that
// are dated in the future both here and there, or they would one day end certificates that were issued meanwhile.
func (r Revoker) recordOutcomes(recorded []registry.RevokedName, groups []held) error {
	limit := latestRevocable(time.Now())
	for _, g := range groups {
		limit = max(limit, g.limit)
	}
	var applied, struck []registry.Revocation
	var problems []error
	for i, n := range recorded {
		everywhere := n.Latest()
		for _, g := range groups {
			everywhere = min(everywhere, g.before[i])
		}
		if everywhere > n.Applied {
			applied = append(applied, registry.Revocation{Name: n.Name, IssuedBefore: everywhere})
		}
		for _, t := range n.Pending {
			switch {
			case t > max(limit, everywhere):
				struck = append(struck, registry.Revocation{Name: n.Name, IssuedBefore: t})
				problems = append(problems, fmt.Errorf("that of %q is dated %s, in the future, and has been struck out; revoke the name again", n.Name, FormatTime(t)))
			case t > everywhere && slices.ContainsFunc(groups, func(g held) bool { return t > g.limit }):
				problems = append(problems, notReached(n.Name, t))
			}
		}
	}
	// A folder that cannot be written keeps them as pending, which is safe.
	_ = registry.Of(r.Cluster).RecordRevocations(registry.RevocationApplied, applied)
	_ = registry.Of(r.Cluster).RecordRevocations(registry.RevocationRefused, struck)
	return errors.Join(problems[:min(len(problems), shownProblems)]...)
}
