package issuing

import (
	"context"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
)

// inUsePage is how many names InUse holds at once.
const inUsePage = 1 << 14

// A certificate that makes a handshake over copySlack after its successor's first has a second holder, for copyCounts from then.
const copySlack, copyCounts = time.Second, 24 * time.Hour

// InUse visits, by name, the wanted grants that a client may still connect with. It leaves out one that
// has ended or is revoked, an enrolment that no device has used, and one whose holder has connected with a newer one.
// wanted is also told whether a second holder uses a certificate of a rotation's old authority.
func InUse(ctx context.Context, cluster config.Cluster, wanted func(g config.Grant, oldCopy bool) bool, visit func(config.Grant)) error {
	revocations, err := cluster.Revocations()
	if err != nil {
		return err
	}
	applied := make(map[string]uint64, len(revocations))
	for _, r := range revocations {
		applied[r.Name] = r.Applied
	}
	for page := (config.Page{Limit: inUsePage}); ctx.Err() == nil; {
		grants, _, err := cluster.Grants(page)
		if err != nil || len(grants) == 0 {
			return err
		}
		page.After = grants[len(grants)-1].Name
		newestSeen, movedOn := map[[2]string]uint64{}, map[[2]string]config.Sighting{}
		holder := func(g config.Grant) [2]string { return [2]string{g.Name, string(g.Role)} }
		for _, g := range grants {
			if g.Seen != nil {
				newestSeen[holder(g)] = max(newestSeen[holder(g)], g.Issued)
			}
			if g.Seen != nil && g.Issued == newestSeen[holder(g)] {
				movedOn[holder(g)] = *g.Seen
			}
		}
		for _, g := range grants { // a later move to the same authority says nothing of the copies that stayed behind
			if moved := movedOn[holder(g)]; g.Seen != nil && g.Seen.Authority == moved.Authority && g.Seen.First < moved.First {
				movedOn[holder(g)] = *g.Seen
			}
		}
		grants = slices.DeleteFunc(grants, func(g config.Grant) bool {
			oldCopy := g.Seen != nil && g.Seen.OldUse > movedOn[holder(g)].First+copySlack.Milliseconds() && time.Since(time.UnixMilli(g.Seen.OldUse)) < copyCounts
			ended := g.Expired() && time.Now().After(g.Unrecorded)
			return g.Unclaimed() || ended || g.Issued < newestSeen[holder(g)] && !oldCopy || !wanted(g, oldCopy)
		})
		asked := make(map[string]uint64, len(grants))
		askApplied(ctx, cluster, namesOf(grants), asked)
		for _, g := range grants {
			if g.Issued >= max(applied[g.Name], asked[g.Name]) {
				visit(g)
			}
		}
	}
	return ctx.Err()
}
