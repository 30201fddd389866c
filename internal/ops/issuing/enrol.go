package issuing

import (
	"context"
	"crypto/x509"
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/ops/namelist"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
)

// Enrol lets each device of a list trade a certificate from one of some factory authorities for a credential.
// It records a grant for each, of which the signer makes certificates, so any later revocation covers them all.
// A name that has the same grant already keeps it, and is not counted as added.
func (is *Issuer) Enrol(ctx context.Context, list namelist.List, factories []*x509.Certificate, bySerial bool) (added int, _ error) {
	var pins []pki.Pin
	for _, cert := range factories {
		if !cert.IsCA {
			return 0, fmt.Errorf("--trust has %q, which is no authority's certificate", cert.Subject)
		}
		pins = append(pins, pki.PinOf(cert))
	}
	slices.Sort(pins)
	if err := is.begin(ctx, list.Names, true); err != nil {
		return 0, err
	}
	grants, _, err := is.grants(list, nil)
	for i := range grants {
		grants[i].BySerial = bySerial
	}
	if err == nil && !is.Readmit {
		err = is.checkNoneShutOut(ctx, list.Names)
	}
	if err == nil {
		grants, err = is.newEnrolments(ctx, list.Names, grants, pins)
	}
	if err == nil {
		err = registry.Of(is.Cluster).AddFactories(factories)
	}
	if err != nil {
		return 0, err
	}
	defer is.index()
	for part := range slices.Chunk(grants, partSize) {
		if err = is.hold(ctx, part); err == nil {
			err = registry.Of(is.Cluster).Record(part)
		}
		if err != nil {
			return 0, fmt.Errorf("%d of %d are enrolled; run the same command again for the rest: %w", added, len(grants), err)
		}
		if added += len(part); added < len(grants) {
			is.Progress(added, len(grants))
		}
	}
	is.tell(ctx)
	return added, nil
}

// newEnrolments completes the grants, and drops those that are in force already. It refuses a name that belongs to another device.
func (is *Issuer) newEnrolments(ctx context.Context, names []string, grants []registry.Grant, factories []pki.Pin) (fresh []registry.Grant, _ error) {
	register, err := registry.Of(is.Cluster).Register(names)
	if err != nil {
		return nil, err
	}
	revokedBefore, err := is.revocationsOf(ctx, names, register)
	if err != nil {
		return nil, err
	}
	var taken []string
	for _, g := range grants {
		g.Factories, g.Issued, g.Readmitted = factories, is.dates.Earliest(g.Name), revokedBefore[g.Name]
		g.Precedents = is.dates.Precedents(g.Name)
		last, replacedBefore := registry.Enrolment(register.Grants[g.Name])
		inForce := last.IsEnrolment() && last.Issued >= replacedBefore && !last.IsRevoked(g.Readmitted)
		standing := slices.DeleteFunc(register.Grants[g.Name], func(old registry.Grant) bool {
			return old.IsEnrolment() || old.Expired() && is.dates.began.After(old.Unrecorded) || old.IsRevoked(g.Readmitted)
		})
		if inForce {
			standing = append(standing, last)
		}
		isAnothers := func(old registry.Grant) bool {
			return old.BySerial != g.BySerial || !slices.ContainsFunc(old.Factories, func(pin pki.Pin) bool { return slices.Contains(factories, pin) })
		}
		revoked := last.IsEnrolment() && last.IsRevoked(g.Readmitted) // its factory key may have been stolen
		if slices.ContainsFunc(standing, isAnothers) || revoked && !is.Readmit {
			taken = append(taken, g.Name)
		}
		if !inForce || !last.SameRights(g) || !slices.Equal(last.Factories, g.Factories) {
			fresh = append(fresh, g)
		}
	}
	if len(taken) > 0 {
		return nil, fmt.Errorf("nothing was enrolled: %d of the list's names have a credential, or are enrolled for another factory, or had their enrolment revoked, such as %q. "+
			"Take them out of the list, or revoke them and give --readmit", len(taken), namelist.Some(taken))
	}
	return fresh, nil
}
