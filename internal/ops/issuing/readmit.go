package issuing

import (
	"context"
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/namelist"
	"corvale.example/harrowgate/internal/ops/registry"
)

// checkNoneShutOut fails if a list has a name whose every certificate is revoked. A fleet's
// list is seldom edited when a device is stolen, and rotating the fleet would let that name back in.
func (is *Issuer) checkNoneShutOut(ctx context.Context, names []string) error {
	register, err := registry.Of(is.Cluster).Register(names)
	if err != nil {
		return err
	}
	revokedBefore, err := is.revocationsOf(ctx, names, register)
	if err != nil {
		return err
	}
	shutOut := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		spared := func(g registry.Grant) bool { return !g.IsRevoked(revokedBefore[name]) }
		return revokedBefore[name] == 0 || slices.ContainsFunc(register.Grants[name], spared)
	})
	if len(shutOut) == 0 {
		return nil
	}
	return fmt.Errorf("nothing was issued: %d of the list's names were revoked, such as %q. Take them out of the list, or let them back in with --readmit",
		len(shutOut), namelist.Some(shutOut))
}

// revocationsOf returns the time before which each name is revoked. The folder lacks revocations that
// were made from another one, so a cluster that is running is asked about the names that may have been issued.
func (is *Issuer) revocationsOf(ctx context.Context, names []string, register registry.Register) (map[string]uint64, error) {
	recorded, err := registry.Of(is.Cluster).Revocations()
	if err != nil {
		return nil, err
	}
	revokedBefore := make(map[string]uint64, len(recorded))
	for _, r := range recorded {
		revokedBefore[r.Name] = r.Latest()
	}
	issued := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return register.Complete && len(register.Grants[name]) == 0 })
	if len(issued) == 0 {
		return revokedBefore, nil
	}
	groups, err := admin.OpenGroups(is.Cluster)
	if err != nil {
		return nil, err
	}
	defer groups.Close()
	primaries, _ := admin.AskGroups(groups, func(c *admin.Client) (*int, error) { return c.Glance(ctx).Primary, nil })
	err = groups.InspectEach(ctx, primaries, issued, func(name string, seen admin.Credential) {
		revokedBefore[name] = max(revokedBefore[name], seen.RevokedBefore)
	})
	return revokedBefore, err
}
