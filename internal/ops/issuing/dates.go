package issuing

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/namelist"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/ops/revoking"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// A revocation covers the certificates that are dated before it. So a new certificate must be dated after
// its name's revocations, and no later than it has to be. One whose date cannot be checked also has wire.Precedents,
// and so has one of a name that may have been revoked, which tells it from those of version 0.5.0.

// maxPostdating is how far ahead a certificate may be dated to get past a revocation. It is valid from a day before its date.
const maxPostdating = 23 * time.Hour

// ClockLead returns how far a clock is ahead of the cluster's date, or 0 if it is not, and whether a primary
// has answered. It fails for a clock by which the cluster would also refuse a revocation.
func ClockLead(ctx context.Context, cluster config.Cluster, now func() time.Time) (lead time.Duration, checked bool, _ error) {
	client, err := admin.Open(cluster)
	if err != nil {
		return 0, false, nil //nolint:nilerr // "renew admin" must work without a usable admin.pem
	}
	defer client.Close()
	overview := client.Glance(ctx)
	asked := now()
	answer, err := client.Revoked(ctx, overview, []string{folders.Members(cluster)[0]})
	if err != nil {
		return 0, false, nil //nolint:nilerr // issuing needs no cluster
	}
	lead = max(asked.Sub(answer.Date), 0)
	if lead > broker.RevocationLead {
		return 0, true, fmt.Errorf("nothing was issued: this machine's clock is %v ahead of the cluster's date, so a revocation would miss the certificate; check both clocks", lead.Round(time.Second))
	}
	return lead, true, nil
}

// Contact is how far a command has reached the cluster.
type Contact struct {
	Offline      bool // no replica answers
	ClockChecked bool // see ClockLead
}

// Dates places some names' new certificates after their revocations.
type Dates struct {
	began        time.Time                  // not after any of them
	earliest     map[string]uint64          // for each name that is revoked through a time which this machine's clock has not reached
	precedents   map[string]wire.Precedents // for each name with a past; nil if the clock was checked
	revoked      map[string]registry.RevokedName
	neverRevoked map[string]bool // by the word of every group
}

// NewDates reads what the folder and the cluster know of the names. It warns of those that another folder may have revoked unseen.
func NewDates(ctx context.Context, cluster config.Cluster, names []string, contact Contact, warn func(error)) (Dates, error) {
	revocations, neverRevoked, err := knownRevocations(ctx, cluster, names, contact)
	if err != nil {
		return Dates{}, err
	}
	d := Dates{began: time.Now(), earliest: map[string]uint64{}, revoked: revocations, neverRevoked: neverRevoked}
	limit := uint64(d.began.Add(maxPostdating).UnixNano())
	var ahead []string
	for _, name := range names {
		if date := revocations[name].Due(limit); date > limit {
			return d, fmt.Errorf("nothing was issued: the certificates of %s are revoked through %s. Check this machine's clock, or give the device another name",
				namelist.Quote(name), revoking.FormatTime(date))
		} else if date > uint64(d.began.UnixNano()) {
			d.earliest[name], ahead = date, append(ahead, name)
		}
	}
	if contact.ClockChecked {
		names = ahead
	}
	register, err := registry.Of(cluster).Register(names)
	if err != nil {
		return d, err
	}
	for _, name := range ahead {
		for _, g := range register.Grants[name] {
			d.earliest[name] = max(d.earliest[name], g.Issued+1)
		}
	}
	if !contact.ClockChecked {
		d.precedents = precedentsOf(register, revocations, warn)
	}
	return d, nil
}

// knownRevocations returns the folder's revocations by name, with what the cluster has applied of some names.
func knownRevocations(ctx context.Context, cluster config.Cluster, names []string, contact Contact) (_ map[string]registry.RevokedName, neverRevoked map[string]bool, _ error) {
	recorded, err := registry.Of(cluster).Revocations()
	known, applied := make(map[string]registry.RevokedName, len(recorded)), map[string]uint64{}
	for _, r := range recorded {
		known[r.Name] = r
	}
	if !contact.Offline {
		neverRevoked = askApplied(ctx, cluster, names, applied)
	}
	for name, before := range applied {
		if r := known[name]; before > r.Applied {
			known[name] = registry.RevokedName{Name: name, Applied: before, Pending: slices.DeleteFunc(r.Pending, func(t uint64) bool { return t <= before })}
		}
	}
	return known, neverRevoked, err
}

// precedentsOf returns those of each of a register's names that has been issued or revoked before.
func precedentsOf(register registry.Register, revocations map[string]registry.RevokedName, warn func(error)) map[string]wire.Precedents {
	precedents := map[string]wire.Precedents{}
	var unsure []string
	for name, grants := range register.Grants {
		r := revocations[name]
		dates := slices.Clone(r.Pending)
		for _, g := range grants {
			dates = append(dates, g.Issued)
		}
		if r.Applied > 0 || len(dates) > 0 {
			precedents[name] = wire.NewPrecedents(r.Applied, dates...)
			unsure = append(unsure, name)
		}
	}
	if len(unsure) > 0 {
		slices.Sort(unsure)
		warn(fmt.Errorf(`the cluster does not answer. If %q has been revoked from another folder, its new certificate is refused until you give that to "harrowgate credential revoke --keep"`, namelist.Some(unsure)))
	}
	return precedents
}

// Earliest returns a time that is not after the date of a name's new certificate, nor before any of its revocations.
func (d Dates) Earliest(name string) uint64 { return max(uint64(d.began.UnixNano()), d.earliest[name]) }

// Now returns the date of a certificate that is signed now.
func (d Dates) Now(name string) uint64 { return max(uint64(time.Now().UnixNano()), d.Earliest(name)) }

// Precedents returns those of a name's new certificate.
func (d Dates) Precedents(name string) wire.Precedents {
	switch {
	case d.precedents != nil:
		return cmp.Or(d.precedents[name], wire.NewPrecedents(0))
	case d.revoked[name].Latest() != 0 || !d.neverRevoked[name]:
		return wire.NewPrecedents(d.Earliest(name)) // it outlives every revocation up to its date
	}
	return ""
}
