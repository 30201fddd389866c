package revoking

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/namelist"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
)

// spareKept sets each revocation's time so that it ends the predecessors of the
// kept certificates and nothing else. A revocation is a name and a time, whatever
// the role, so it fails for a name where no time does that.
func (r Revoker) spareKept(ctx context.Context, revocations []admin.Revocation, register registry.Register, paths []string) error {
	kept, err := r.loadKept(revocations, paths)
	if err != nil {
		return err
	}
	var unrecorded []string
	for i := range revocations {
		each := &revocations[i]
		grants := slices.DeleteFunc(slices.Clone(register.Grants[each.Name]), registry.Grant.Expired)
		if each.IssuedBefore, err = cutBetween(kept[i], grants); err != nil {
			// What is in the way may have been revoked already.
			step, cancel := context.WithTimeout(ctx, r.Timeout)
			seen, askErr := r.Groups.Of(each.Name).InspectPrimary(step, each.Name)
			cancel()
			if askErr != nil {
				return askErr
			}
			grants = slices.DeleteFunc(grants, func(g registry.Grant) bool { return g.IsRevoked(seen.RevokedBefore) })
			if each.IssuedBefore, err = cutBetween(kept[i], grants); err != nil {
				return err
			}
		}
		if role := kept[i][0].Role; !register.Complete && len(kept[i]) == 1 && (role == pki.RoleGateway || role == pki.RoleConsumer) {
			unrecorded = append(unrecorded, each.Name)
		}
	}
	used, err := r.rolesInUse(ctx, unrecorded)
	if err != nil {
		return err
	}
	for i, each := range revocations {
		for _, role := range used[each.Name] {
			hasRole := func(g registry.Grant) bool { return g.Role == role }
			if !slices.ContainsFunc(kept[i], hasRole) && !slices.ContainsFunc(register.Grants[each.Name], hasRole) {
				return otherRoleError(each.Name, role)
			}
		}
	}
	r.recordKept(slices.Concat(kept...), register)
	return nil
}

// recordKept adds to the register the followers' certificates that another folder has issued since
// this one's. Otherwise, after a restore, this folder would know only of their predecessors' end.
func (r Revoker) recordKept(kept []registry.Grant, register registry.Register) {
	kept = slices.DeleteFunc(kept, func(k registry.Grant) bool {
		return len(k.Follow) == 0 || slices.ContainsFunc(register.Grants[k.Name], func(g registry.Grant) bool { return g.Issued >= k.Issued })
	})
	if len(kept) > 0 && registry.Of(r.Cluster).RegisterSize() > 0 {
		_ = registry.Of(r.Cluster).Record(kept) // a folder that cannot be written does not record the revocation either
	}
}

// cutBetween returns a time after every predecessor of the kept certificates, and
// not after any of those or any certificate of another role.
func cutBetween(kept, grants []registry.Grant) (uint64, error) {
	spared, lastToEnd := registry.Grant{Issued: math.MaxUint64}, uint64(0)
	for _, g := range slices.Concat(kept, grants) {
		successor := slices.IndexFunc(kept, func(k registry.Grant) bool { return k.Role == g.Role })
		if successor >= 0 && g.Issued < kept[successor].Issued {
			lastToEnd = max(lastToEnd, g.Issued)
		} else if g.Issued < spared.Issued {
			spared = g
		}
	}
	if lastToEnd == 0 && slices.ContainsFunc(grants, func(g registry.Grant) bool { return g.Role == kept[0].Role && g.Issued > kept[0].Issued }) {
		return 0, fmt.Errorf("nothing was revoked: the kept certificate of %s is its oldest, and there is a newer; give --keep the new one", namelist.Quote(spared.Name))
	}
	isKept := slices.ContainsFunc(kept, func(k registry.Grant) bool { return k.Issued == spared.Issued })
	// With no predecessor on record, only the kept certificate's own time is sure to follow it.
	if lastToEnd >= spared.Issued || lastToEnd == 0 && !isKept {
		return 0, otherRoleError(spared.Name, spared.Role)
	}
	for i, g := range slices.Concat(kept, grants) {
		mustStay := i < len(kept) || !slices.ContainsFunc(kept, func(k registry.Grant) bool { return k.Role == g.Role })
		if mustStay && g.IsRevoked(spared.Issued) { // its issuer did not know of the spared one
			return 0, otherRoleError(g.Name, g.Role)
		}
	}
	return spared.Issued, nil
}

func otherRoleError(name string, role pki.Role) error {
	return fmt.Errorf("nothing was revoked: that would also end the %s certificate of %s, since revocation goes by name. "+
		"Issue and install a new one of that role too, and give each role's file with --keep", role, namelist.Quote(name))
}

// loadKept returns the kept certificates of each revocation's name, one for each path.
func (r Revoker) loadKept(revocations []admin.Revocation, paths []string) ([][]registry.Grant, error) {
	kept := make([][]registry.Grant, len(revocations))
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return nil, err
		}
		if !info.IsDir() && len(revocations) > 1 {
			return nil, fmt.Errorf("a file in --keep goes with one name; for %d, give the folder that \"credential issue --list\" wrote", len(revocations))
		}
		var group errgroup.Group
		group.SetLimit(runtime.GOMAXPROCS(0))
		for i, each := range revocations {
			group.Go(func() error {
				file := path
				if info.IsDir() {
					file = filepath.Join(path, namelist.FileName(each.Name))
				}
				c, err := pki.LoadCertificate(file)
				switch {
				case err != nil:
					return err
				case c.Authority() != r.Cluster.AuthorityID():
					return fmt.Errorf("%s belongs to another cluster", file)
				case c.Name != each.Name:
					return fmt.Errorf("%s is the credential of %q, not of %q", file, c.Name, each.Name)
				case c.Role == pki.RoleReplica && c.Group.Index < len(r.Groups) && c.Lineup < r.Groups[c.Group.Index].Lineup:
					return fmt.Errorf("nothing was revoked, and nothing need be: %s is from before a resize, which has shut out all the old replicas", file)
				case registry.GrantOf(c).Expired():
					return fmt.Errorf("%s has expired, so keeping it would keep nothing", file)
				case slices.ContainsFunc(kept[i], func(g registry.Grant) bool { return g.Role == c.Role }):
					return fmt.Errorf("--keep gives two %s certificates of %q; give the older", c.Role, c.Name)
				}
				kept[i] = append(kept[i], registry.GrantOf(c))
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
	}
	return kept, nil
}
