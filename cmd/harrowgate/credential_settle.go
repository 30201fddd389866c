package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// catchUpRevocations ends every command that reaches the cluster. It commits the folder's revocations
// that the cluster lacks, because it was out of reach when they were made, or has been restored since.
func (op *operator) catchUpRevocations(ctx context.Context, stderr io.Writer) {
	done, err := op.settleRevocations(ctx, false)
	if done.committed > 0 {
		fmt.Fprintf(stderr, "harrowgate: committed %d revocations that this folder had recorded, and the cluster lacked.\n", done.committed)
	}
	if err != nil && ctx.Err() == nil {
		fmt.Fprintln(stderr, "harrowgate: the cluster lacks revocations that this folder has recorded:", err)
	}
}

func (op *operator) revokeAgain(ctx context.Context, names []string) error {
	if len(names) > 0 {
		return errors.New("--again takes no names: it commits all that the folder has recorded")
	}
	done, err := op.settleRevocations(ctx, true)
	if err != nil {
		return err
	}
	return op.printf(map[string]any{"revoked": done.names, "commit": done.commit},
		"Committed the recorded revocations of %d names.", done.names)
}

// A settlement is the result of comparing the folder's revocations with the cluster's.
type settlement struct {
	names     int    // that have a recorded revocation
	committed int    // of those, the most that one group lacked
	commit    uint64 // in the first group, a number at or after them all
}

// settleRevocations gives each group the recorded revocations that it lacks, and records which
// are applied. Unless it is to insist, it passes over a group that has no primary.
func (op *operator) settleRevocations(ctx context.Context, insist bool) (done settlement, _ error) {
	recorded, err := op.cluster.Revocations()
	if err != nil || len(recorded) == 0 {
		return done, err
	}
	overviews, err := eachGroup(op, func(op *operator) (admin.Overview, error) {
		if insist {
			step, cancel := context.WithTimeout(ctx, op.timeout)
			defer cancel()
			if _, err := op.client.Primary(step); err != nil {
				return admin.Overview{}, err
			}
		}
		return op.client.Glance(ctx), nil
	})
	if err != nil {
		return done, err
	}
	runs := primaryRuns(overviews)
	pending := slices.ContainsFunc(recorded, func(r config.RevokedName) bool { return len(r.Pending) > 0 })
	if !insist && !pending && op.cluster.RevocationsChecked(runs) {
		return done, nil
	}
	groups, err := eachGroup(op, func(op *operator) (groupSettlement, error) {
		overview := overviews[op.client.Group.Index]
		if overview.Primary == nil && !insist {
			return groupSettlement{}, nil
		}
		return op.settleGroup(ctx, overview, recorded)
	})
	done = settlement{names: len(recorded), commit: groups[0].commit}
	for _, g := range groups {
		done.committed = max(done.committed, g.committed)
	}
	if slices.ContainsFunc(groups, func(g groupSettlement) bool { return g.applied == nil }) {
		return done, err
	}
	if err = errors.Join(err, op.recordOutcomes(recorded, groups)); err == nil {
		_ = op.cluster.NoteRevocationsChecked(runs) // without it the next command only checks again
	}
	return done, err
}

func primaryRuns(overviews []admin.Overview) (runs string) {
	for _, o := range overviews {
		if o.Primary != nil {
			runs += o.Replicas[*o.Primary].Run
		}
		runs += "\n"
	}
	return runs
}

// A groupSettlement is what one group has afterwards.
type groupSettlement struct {
	applied   []uint64 // for each recorded name; nil if that is not known
	limit     uint64   // the latest time that the group accepts
	committed int
	commit    uint64
}

func (op *operator) settleGroup(ctx context.Context, overview admin.Overview, recorded []config.RevokedName) (groupSettlement, error) {
	names := make([]string, len(recorded))
	for i, r := range recorded {
		names[i] = r.Name
	}
	has, err := op.client.Revoked(ctx, overview, names)
	if err != nil {
		return groupSettlement{}, err
	}
	g := groupSettlement{applied: has.Before, limit: latestRevocable(has.Date), commit: overview.Replicas[*overview.Primary].Commit}
	unnamed := make(map[string]bool, len(has.Unnamed))
	for _, name := range has.Unnamed {
		unnamed[name] = op.client.Group.Index == 0 // which has the holds
	}
	var lacking, repeated []admin.Revocation
	var problems []error
	for i, r := range recorded {
		switch due := r.Due(g.limit); {
		case due == g.applied[i] && unnamed[r.Name]:
			repeated = append(repeated, admin.Revocation{Name: r.Name, IssuedBefore: due})
		case due <= g.applied[i]:
		case op.isOtherGroupsReplica(r.Name):
			g.applied[i] = due
		case due > g.limit:
			problems = append(problems, fmt.Errorf("that of %s is dated %s, which the cluster's clock has not reached", quote(r.Name), formatIssued(due)))
		default:
			due, err := op.spareReplica(ctx, r, due)
			if err != nil {
				problems = append(problems, err)
			}
			if due > g.applied[i] {
				lacking, g.applied[i] = append(lacking, admin.Revocation{Name: r.Name, IssuedBefore: due}), due
			}
		}
	}
	// The register goes first, since revoking the last certificate that the cluster knows of ends a hold.
	if len(lacking)+len(repeated) > 0 && op.client.Group.Index == 0 {
		if err := op.tellFollowers(ctx); err != nil && len(repeated) > 0 {
			problems, repeated = append(problems, err), nil // they are in force, and so can wait
		}
	}
	if len(lacking)+len(repeated) > 0 {
		result, err := op.revokeInGroup(ctx, slices.Concat(lacking, repeated))
		if err != nil {
			return groupSettlement{}, err
		}
		g.commit, g.committed = result.commit, len(lacking)
	}
	return g, errors.Join(problems[:min(len(problems), shownNames)]...)
}

// latestRevocable returns the latest time that a revocation may have at a date.
func latestRevocable(date time.Time) uint64 {
	return uint64(date.Add(broker.RevocationLead).UnixNano())
}

// seatOf returns the group and index of the replica that has a name.
func (op *operator) seatOf(name string) (group wire.Group, index int, found bool) {
	if !strings.HasPrefix(name, "replica-") {
		return group, 0, false
	}
	place, err := op.replicaPlace(name)
	if err != nil {
		return group, 0, false
	}
	group, index = op.cluster.Seat(place)
	return group, index, true
}

func (op *operator) isOtherGroupsReplica(name string) bool {
	group, _, found := op.seatOf(name)
	return found && group.Index != op.client.Group.Index
}

// spareReplica returns how much of a name's revocation may be committed, and why not all. Shutting out a
// replica that is in use could stop the cluster.
//
// One that answers with an old certificate was restored, or came back after "replace". Its pending revocations are
// struck out. One that is silent may be restarting, so what "replace" left pending waits for its successor to answer.
// What "credential revoke" left does not.
func (op *operator) spareReplica(ctx context.Context, r config.RevokedName, due uint64) (uint64, error) {
	_, index, found := op.seatOf(r.Name)
	if !found {
		return due, nil
	}
	path := op.cluster.CredentialPath(r.Name)
	status, _ := op.client.ReplicaStatus(ctx, index)
	if status.CertificateIssued >= due {
		return due, nil
	}
	if status.CertificateIssued == 0 {
		ordered, err := op.cluster.DueOrdered(r, due)
		if err != nil || ordered == due {
			return ordered, err
		}
		return ordered, fmt.Errorf("%s has yet to answer with its new certificate, so the old one is NOT revoked. To shut the old machine out now, run: harrowgate credential revoke %[1]s --keep %s",
			r.Name, shellWords(path))
	}
	var abandoned []config.Revocation
	for _, t := range r.Pending {
		if t > status.CertificateIssued {
			abandoned = append(abandoned, config.Revocation{Name: r.Name, IssuedBefore: t})
		}
	}
	return 0, errors.Join(fmt.Errorf("%s is running with its old certificate, so that was NOT revoked. Give it %s, and then run: harrowgate credential revoke %[1]s --keep %[2]s", r.Name, shellWords(path)),
		op.cluster.RecordRevocations(config.RevocationRefused, abandoned))
}

// recordOutcomes records the pending revocations that every group now has. It strikes out those that
// are dated in the future both here and there, or they would one day end certificates that were issued meanwhile.
func (op *operator) recordOutcomes(recorded []config.RevokedName, groups []groupSettlement) error {
	limit := latestRevocable(time.Now())
	for _, g := range groups {
		limit = max(limit, g.limit)
	}
	var applied, refused []config.Revocation
	var problems []error
	for i, r := range recorded {
		everywhere := r.Latest()
		for _, g := range groups {
			everywhere = min(everywhere, g.applied[i])
		}
		if everywhere > r.Applied {
			applied = append(applied, config.Revocation{Name: r.Name, IssuedBefore: everywhere})
		}
		for _, t := range r.Pending {
			switch {
			case t > max(limit, everywhere):
				refused = append(refused, config.Revocation{Name: r.Name, IssuedBefore: t})
				problems = append(problems, fmt.Errorf("that of %s is dated %s, in the future, and has been struck out; revoke the name again", quote(r.Name), formatIssued(t)))
			case t > everywhere && slices.ContainsFunc(groups, func(g groupSettlement) bool { return t > g.limit }):
				problems = append(problems, fmt.Errorf("that of %s is dated %s, which the cluster's clock has not reached", quote(r.Name), formatIssued(t)))
			}
		}
	}
	// A folder that cannot be written keeps them as pending, which is safe.
	_ = op.cluster.RecordRevocations(config.RevocationApplied, applied)
	_ = op.cluster.RecordRevocations(config.RevocationRefused, refused)
	return errors.Join(problems[:min(len(problems), shownNames)]...)
}
