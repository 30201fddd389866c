package issuing

import (
	"context"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/namelist"
	"corvale.example/harrowgate/internal/ops/revoking"
	"corvale.example/harrowgate/internal/replica/broker"
)

// A revocation covers the certificates that are dated before it. So a new certificate must be dated after
// its name's revocations, and no later than it has to be.

// maxPostdating is how far ahead a certificate may be dated to get past a revocation. It is valid from a day before its date.
const maxPostdating = 23 * time.Hour

// ClockLead returns how far a clock is ahead of the cluster's date, or 0 if it is not or no primary
// answers. It fails for a clock by which the cluster would also refuse a revocation.
func ClockLead(ctx context.Context, cluster config.Cluster, now func() time.Time) (time.Duration, error) {
	client, err := admin.Open(cluster)
	if err != nil {
		return 0, nil //nolint:nilerr // "renew admin" must work without a usable admin.pem
	}
	defer client.Close()
	overview := client.Glance(ctx)
	asked := now()
	answer, err := client.Revoked(ctx, overview, []string{cluster.Members()[0]})
	if err != nil {
		return 0, nil //nolint:nilerr // issuing needs no cluster
	}
	lead := max(asked.Sub(answer.Date), 0)
	if lead > broker.RevocationLead {
		return 0, fmt.Errorf("nothing was issued: this machine's clock is %v ahead of the cluster's date, so a revocation would miss the certificate; check both clocks", lead.Round(time.Second))
	}
	return lead, nil
}

// EarliestDates returns the date that a new certificate needs, for each name that is revoked through a time which this machine's clock has not reached.
func EarliestDates(ctx context.Context, cluster config.Cluster, names []string, offline bool) (map[string]uint64, error) {
	now, dates := time.Now(), map[string]uint64{}
	recorded, err := cluster.Revocations()
	if err != nil {
		return nil, err
	}
	revokedBefore := make(map[string]uint64, len(recorded))
	for _, r := range recorded {
		revokedBefore[r.Name] = r.Due(uint64(now.Add(maxPostdating).UnixNano()))
	}
	applied := map[string]uint64{}
	if !offline {
		askApplied(ctx, cluster, names, applied)
	}
	var ahead []string
	for _, name := range names {
		date := max(revokedBefore[name], applied[name])
		if date > uint64(now.Add(maxPostdating).UnixNano()) {
			return nil, fmt.Errorf("nothing was issued: the certificates of %s are revoked through %s. Check this machine's clock, or give the device another name",
				namelist.Quote(name), revoking.FormatTime(date))
		} else if date > uint64(now.UnixNano()) {
			dates[name], ahead = date, append(ahead, name)
		}
	}
	if len(ahead) == 0 {
		return dates, nil
	}
	register, err := cluster.Register(ahead)
	for name, grants := range register.Grants {
		for _, g := range grants {
			dates[name] = max(dates[name], g.Issued+1)
		}
	}
	return dates, err
}

// dateOf returns a time that is not after the date of a name's new certificate, nor before any of its revocations.
func (is *Issuer) dateOf(name string) uint64 {
	return max(uint64(is.began.UnixNano()), is.earliest[name])
}
