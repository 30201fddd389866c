package revoking

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/namelist"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
)

// An Order is what an operator asks of "credential revoke".
type Order struct {
	Names []string
	// Keep has files of certificates, or folders of them. Only older ones are revoked. Without any, all until now are.
	Keep         []string
	AllowUnknown bool // names that are not known to have been issued are no error
}

// Execute carries out an order, and returns its revocations and what Revoke does. It calls first
// before it revokes the predecessors of kept certificates, for the reason that Again gives.
func (r Revoker) Execute(ctx context.Context, o Order, first func(context.Context) error) (revocations []admin.Revocation, commit uint64, _ error) {
	register, err := registry.Of(r.Cluster).Register(o.Names)
	if err != nil {
		return nil, 0, err
	}
	now, keeping := uint64(time.Now().UnixNano()), len(o.Keep) > 0
	for _, name := range o.Names {
		revocations = append(revocations, admin.Revocation{Name: name, IssuedBefore: now})
	}
	if keeping {
		err = r.spareKept(ctx, revocations, register, o.Keep)
	}
	if err == nil {
		err = r.checkLockout(revocations, keeping)
	}
	if err != nil {
		return nil, 0, err
	}
	if keeping {
		if err := first(ctx); err != nil {
			r.Warn(err) // a revocation must not wait for that
		}
	}
	commit, err = r.Revoke(ctx, revocations)
	if !keeping && !errors.Is(err, admin.ErrInvalid) {
		var unknown error
		if err == nil {
			unknown = r.coverOld(ctx, revocations)
		}
		if err != nil || unknown != nil {
			unknown = errors.Join(unknown, registry.Of(r.Cluster).RecordRevocations(registry.RevocationOfAll, recordsOf(revocations)))
		}
		later, known := r.cover(ctx, revocations, register)
		uncovered := errors.Join(unknown, known)
		if commit = max(commit, later); err == nil && uncovered != nil {
			err = fmt.Errorf("a certificate that is dated ahead of this machine's clock still works: %w", uncovered)
		}
	}
	if err == nil && !keeping && !o.AllowUnknown {
		err = r.checkKnown(ctx, o.Names, register)
	}
	return revocations, commit, err
}

// checkLockout refuses to shut out a replica, or the operator, altogether.
func (r Revoker) checkLockout(revocations []admin.Revocation, keeping bool) error {
	own, err := r.Cluster.Admin()
	if err != nil {
		return err
	}
	for _, each := range revocations {
		if each.Name == own.Name && (!keeping || each.IssuedBefore > own.Issued) {
			return fmt.Errorf("that would revoke the certificate this command is using; run \"harrowgate renew %s\", then revoke with --keep %s",
				pki.AdminName, r.Cluster.CredentialPath(pki.AdminName))
		}
		if _, _, isReplica := r.replicaNamed(each.Name); isReplica && !keeping {
			return fmt.Errorf("that would shut a replica out of the cluster; use \"harrowgate replace %s\", or --keep", strings.TrimPrefix(each.Name, "replica-"))
		}
	}
	return nil
}

// checkKnown fails for names that may be mistyped. It runs after the revocation,
// so that one wrong name in a list of stolen devices holds up none of the others.
func (r Revoker) checkKnown(ctx context.Context, names []string, register registry.Register) error {
	unknown := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return IsRecorded(r.Cluster, name, register) })
	used, err := r.rolesInUse(ctx, unknown)
	if err != nil {
		return errors.Join(errors.New("the revocation is committed, but its names could not be checked"), err)
	}
	unknown = slices.DeleteFunc(unknown, func(name string) bool { return len(used[name]) > 0 })
	if len(unknown) == 0 {
		return nil
	}
	return fmt.Errorf("no credential is known to have the name %q (%d of %d names), so the device that was meant may still be working. "+
		"Names are matched exactly, case included. The revocation is committed as given; if the names are right, --allow-unknown accepts them",
		namelist.Some(unknown), len(unknown), len(names))
}
