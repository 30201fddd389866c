package issuing

import (
	"context"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
)

// inUsePage is how many names InUse holds at once.
const inUsePage = 1 << 14

// InUse visits, by name, the wanted grants that a client may still connect with. It leaves out one that
// has ended or is revoked, an enrolment that no device has used, and one whose holder has connected with a newer one.
func InUse(ctx context.Context, cluster config.Cluster, wanted func(registry.Grant) bool, visit func(registry.Grant)) error {
	for page := (registry.Page{Limit: inUsePage}); ctx.Err() == nil; {
		grants, _, err := registry.Of(cluster).Grants(page)
		if err != nil || len(grants) == 0 {
			return err
		}
		page.After = grants[len(grants)-1].Name
		newestSeen := map[[2]string]uint64{}
		holder := func(g registry.Grant) [2]string { return [2]string{g.Name, string(g.Role)} }
		for _, g := range grants {
			if g.Seen != nil {
				newestSeen[holder(g)] = max(newestSeen[holder(g)], g.Issued)
			}
		}
		grants = slices.DeleteFunc(grants, func(g registry.Grant) bool {
			unused := (g.Unclaimed() || g.Expired()) && time.Now().After(g.Unrecorded)
			return unused || g.Issued < newestSeen[holder(g)] || !wanted(g)
		})
		if err := EachUnrevoked(ctx, cluster, grants, visit); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// EachUnrevoked visits those of some grants that neither the folder nor the cluster knows to be revoked.
func EachUnrevoked(ctx context.Context, cluster config.Cluster, grants []registry.Grant, visit func(registry.Grant)) error {
	if len(grants) == 0 {
		return nil
	}
	revocations, err := registry.Of(cluster).Revocations()
	if err != nil {
		return err
	}
	applied := make(map[string]uint64, len(grants))
	askApplied(ctx, cluster, namesOf(grants), applied)
	for _, r := range revocations {
		applied[r.Name] = max(applied[r.Name], r.Applied)
	}
	for _, g := range grants {
		if !g.IsRevoked(applied[g.Name]) {
			visit(g)
		}
	}
	return nil
}
