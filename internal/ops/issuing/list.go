package issuing

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A Certificate is one that the register lists.
type Certificate struct {
	Name     string    `json:"name"`
	Role     pki.Role  `json:"role"`
	Topics   []string  `json:"topics"`
	Follow   []string  `json:"follow,omitempty"`
	Priority bool      `json:"priority"`
	Issued   time.Time `json:"issued"`
	Expires  time.Time `json:"expires"`
	// State is valid, expired, revoked, pending if the cluster has yet to apply its revocation,
	// replaced if it is valid and there is a newer one, or unclaimed if its device has yet to enrol.
	State string `json:"state"`
}

// A Listing is one page of certificates, by name and then oldest first.
type Listing struct {
	Certificates []Certificate `json:"certificates"`
	Complete     bool          `json:"complete"`       // see config.Register
	Next         string        `json:"next,omitempty"` // the After of the next page, if this one is full
}

// List returns a page. With expiring it has only the certificates that are not revoked, and end within a time or have ended.
func List(ctx context.Context, cluster config.Cluster, page registry.Page, expiring bool, within time.Duration) (Listing, error) {
	revocations, err := registry.Of(cluster).Revocations()
	if err != nil {
		return Listing{}, err
	}
	applied, asked := make(map[string]uint64, len(revocations)), make(map[string]uint64, len(revocations))
	for _, r := range revocations {
		applied[r.Name], asked[r.Name] = r.Applied, r.Latest()
	}
	grants, complete, err := registry.Of(cluster).Grants(page)
	if err != nil {
		return Listing{}, err
	}
	askApplied(ctx, cluster, namesOf(grants), applied)
	askApplied(ctx, cluster, oldCertificatesOf(grants, applied), applied)
	timeOf := func(name string) uint64 { return applied[name] }
	slices.SortFunc(grants, func(a, b registry.Grant) int {
		return cmp.Or(strings.Compare(a.Name, b.Name), cmp.Compare(a.Role, b.Role), cmp.Compare(a.Issued, b.Issued))
	})
	list, names := Listing{Certificates: []Certificate{}, Complete: complete}, 0
	for i, g := range grants {
		if i == 0 || grants[i-1].Name != g.Name {
			names++
		}
		if names == page.Limit {
			list.Next = g.Name
		}
		issued := time.Unix(0, int64(g.Issued)).UTC()
		c := Certificate{g.Name, g.Role, append([]string{}, g.Topics...), g.Follow, g.Priority, issued, g.End(), "valid"}
		newest := i == len(grants)-1 || grants[i+1].Name != g.Name || grants[i+1].Role != g.Role
		switch {
		case g.IsRevoked(applied[g.Name]) || wire.IsRevokedAsOld(g.Name, g.Issued, g.Precedents, applied[g.Name], timeOf):
			c.State = "revoked"
		case g.IsRevoked(max(asked[g.Name], applied[g.Name])):
			c.State = "pending"
		case g.Expired():
			c.State = "expired"
		case !newest:
			c.State = "replaced"
		case g.Unclaimed():
			c.State = "unclaimed"
		}
		if !expiring || c.State != "revoked" && !g.Unclaimed() && time.Until(c.Expires) <= within {
			list.Certificates = append(list.Certificates, c)
		}
	}
	return list, nil
}

// askApplied asks the cluster which of some names are revoked.
// If every group answers, that replaces what the folder has recorded. It returns the names of which no group has a revocation.
func askApplied(ctx context.Context, cluster config.Cluster, names []string, applied map[string]uint64) (neverRevoked map[string]bool) {
	if len(names) == 0 {
		return nil
	}
	clients, err := admin.OpenGroups(cluster)
	if err != nil {
		return nil
	}
	defer clients.Close()
	groups, err := admin.AskGroups(clients, func(c *admin.Client) (admin.Revoked, error) { return c.Revoked(ctx, c.Glance(ctx), names) })
	if err != nil {
		return nil
	}
	neverRevoked = make(map[string]bool, len(names))
	for i, name := range names {
		applied[name], neverRevoked[name] = groups[0].Before[i], true
		for _, g := range groups {
			applied[name], neverRevoked[name] = min(applied[name], g.Before[i]), neverRevoked[name] && g.Before[i] == 0
		}
	}
	return neverRevoked
}

// oldCertificatesOf returns the names of the revocations that could cover some grants whatever their dates.
func oldCertificatesOf(grants []registry.Grant, applied map[string]uint64) (names []string) {
	for _, g := range grants {
		if applied[g.Name] != 0 && !g.IsRevoked(applied[g.Name]) {
			names = append(names, wire.OldCertificatesOf(g.Name))
		}
	}
	return names
}

func namesOf(grants []registry.Grant) []string {
	names := make([]string, len(grants))
	for i, g := range grants {
		names[i] = g.Name
	}
	return names
}
