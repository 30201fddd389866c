package revoking

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// slowClock is how far this machine's clock may be behind the cluster's date before a revocation goes by the latter.
const slowClock = time.Second

// successorLead bounds how long after a revocation that lies in the future the name's next certificates are dated.
const successorLead = time.Millisecond

// cover extends revocations that are dated by this machine's clock to the certificates with later dates. Those come from a clock
// that is ahead of this one, and are known from the register, from the edges that have met them, or from the cluster's date and revocations.
// It runs after the plain revocations, so that they wait for none of this.
func (r Revoker) cover(ctx context.Context, revocations []admin.Revocation, register registry.Register) (commit uint64, _ error) {
	first := r.Groups[0]
	met := admin.AskEdges[map[string]uint64](ctx, first, renewal.PostdatedPath)
	var lag time.Duration
	names := make([]string, len(revocations))
	for i, each := range revocations {
		names[i] = each.Name
	}
	applied, unasked := first.Revoked(ctx, first.Glance(ctx), names)
	if unasked == nil && time.Until(applied.Date) > slowClock {
		lag = time.Until(applied.Date)
	}
	var later []admin.Revocation
	for i, each := range revocations {
		before := each.IssuedBefore + uint64(lag)
		if unasked == nil && applied.Before[i] > each.IssuedBefore && applied.Before[i] != broker.ForGood {
			before = max(before, applied.Before[i]+uint64(successorLead))
		}
		for _, g := range register.Grants[each.Name] {
			before = max(before, g.Issued+1)
		}
		for _, edge := range met {
			// An edge admits no certificate that is dated further ahead, so a stolen one cannot block a name for long.
			if date := edge.Value[each.Name]; date < each.IssuedBefore+uint64(lag+25*time.Hour) {
				before = max(before, date+1)
			}
		}
		if before > each.IssuedBefore {
			revocations[i].IssuedBefore = before
			later = append(later, revocations[i])
		}
	}
	if len(later) == 0 {
		return 0, nil
	}
	r.postdated = true
	return r.Revoke(ctx, later)
}

// coverOld revokes the names' certificates that have no wire.Precedents, whatever their dates. Nothing may know of one that version 0.5.0
// has dated ahead.
func (r Revoker) coverOld(ctx context.Context, revocations []admin.Revocation) error {
	var names []string
	for _, each := range revocations {
		if !pki.IsReserved(each.Name) && each.Name != renewal.SignerName { // the cluster's own certificates go by their dates
			names = append(names, wire.OldCertificatesOf(each.Name))
		}
	}
	if len(names) == 0 {
		return nil
	}
	_, err := admin.AskGroups(r.Groups, func(c *admin.Client) (progress, error) {
		has, unasked := c.Revoked(ctx, c.Glance(ctx), names)
		var list []admin.Revocation
		for i, name := range names {
			if unasked != nil || has.Before[i] == 0 {
				list = append(list, admin.Revocation{Name: name, IssuedBefore: wire.OldCertificatesTime})
			}
		}
		if len(list) == 0 {
			return progress{}, nil
		}
		return r.commit(ctx, c, list)
	})
	return err
}

// coverOldAgain is coverOld for the recorded revocations at which that was left undone.
func (r Revoker) coverOldAgain(ctx context.Context, recorded []registry.RevokedName) error {
	undone, err := registry.Of(r.Cluster).RevocationsOfAll()
	var list []admin.Revocation
	for _, each := range undone {
		at, found := slices.BinarySearchFunc(recorded, each.Name, func(n registry.RevokedName, name string) int { return strings.Compare(n.Name, name) })
		if found && recorded[at].Latest() >= each.IssuedBefore { // or else it has been struck out
			list = append(list, admin.Revocation(each))
		}
	}
	return errors.Join(err, r.coverOld(ctx, list))
}

// coverAgain commits the recorded revocations that are dated in the future to cover a certificate in the register.
func (r Revoker) coverAgain(ctx context.Context, recorded []registry.RevokedName) error {
	limit := latestRevocable(time.Now())
	ahead := slices.DeleteFunc(slices.Clone(recorded), func(n registry.RevokedName) bool { return n.Latest() <= limit })
	if len(ahead) == 0 {
		return nil
	}
	register, err := registry.Of(r.Cluster).Register(namesOf(ahead))
	var list []admin.Revocation
	for _, n := range ahead {
		if slices.ContainsFunc(register.Grants[n.Name], func(g registry.Grant) bool { return g.Issued+1 == n.Latest() }) {
			list = append(list, admin.Revocation{Name: n.Name, IssuedBefore: n.Latest()})
		}
	}
	if r.postdated = true; err == nil && len(list) > 0 {
		_, err = admin.AskGroups(r.Groups, func(c *admin.Client) (progress, error) { return r.commit(ctx, c, list) })
	}
	return err
}
