package issuing

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/namelist"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Rights say what a credential may do, as the flags of "credential issue" do. One that is left
// out keeps the value of the name's last certificate, so that rotating widens nothing.
type Rights struct {
	Role      pki.Role
	Topics    []string // prefixes, in which {name} stands for the credential's name
	AllTopics bool
	Follow    []string // as Topics
	NoFollow  bool
	Priority  *bool
	Lifetime  *config.Duration
}

// Check refuses rights that contradict each other, or cannot be meant.
func (r *Rights) Check() error {
	if !slices.Contains([]pki.Role{pki.RoleGateway, pki.RoleConsumer, pki.RoleAdmin}, r.Role) {
		return fmt.Errorf("--role is %q; give gateway, consumer or admin", r.Role)
	}
	if r.NoFollow && len(r.Follow) > 0 {
		return fmt.Errorf("give either --follow %q or --no-follow", strings.Join(r.Follow, ","))
	}
	if r.AllTopics && len(r.Topics) > 0 {
		return fmt.Errorf("give either --topics %q or --all-topics", strings.Join(r.Topics, ","))
	}
	return cmp.Or(checkNoWildcards("--topics", r.Topics), checkNoWildcards("--follow", r.Follow))
}

// checkNoWildcards refuses an MQTT filter, which as a prefix would allow none of the topics that were meant.
func checkNoWildcards(flag string, prefixes []string) error {
	for _, prefix := range prefixes {
		if hint := wire.WildcardHint(strings.TrimSpace(prefix)); hint != "" {
			return fmt.Errorf("%s: %s", flag, hint)
		}
	}
	return nil
}

// TopicsGiven reports whether the topics do not depend on earlier certificates.
func (r *Rights) TopicsGiven() bool { return r.AllTopics || len(r.Topics) > 0 }

// grants decides what each name gets, and counts those that were issued before.
// replaced is the credential that the new file overwrites, or nil.
func (is *Issuer) grants(list namelist.List, replaced *pki.Credential) (grants []registry.Grant, rotated int, err error) {
	r := &is.Rights
	for _, heading := range list.Ignored {
		if word := strings.ToLower(heading); !r.TopicsGiven() && (strings.Contains(word, "topic") || strings.Contains(word, "prefix")) {
			return nil, 0, fmt.Errorf("the list's column %q is not read; give --topics, or --all-topics", heading)
		}
	}
	if slices.Contains(list.Names, pki.AdminName) {
		return nil, 0, fmt.Errorf("name %q is reserved for the cluster's own use; see \"harrowgate renew\"", pki.AdminName)
	}
	register, err := registry.Of(is.Cluster).Register(list.Names)
	if err != nil {
		return nil, 0, err
	}
	held, err := registry.Of(is.Cluster).UnfinishedHolds()
	if err != nil {
		return nil, 0, err
	}
	var unrecorded []string
	var given, kept []claim
	for _, name := range list.Names {
		earlier := register.Grants[name]
		if replaced != nil && replaced.Name == name && replaced.Authority() == is.Cluster.AuthorityID() {
			earlier = append(earlier, registry.GrantOf(replaced))
		}
		last := r.last(earlier)
		if last != nil {
			rotated++
		} else {
			unrecorded = append(unrecorded, name)
		}
		g := r.grant(name, last)
		if err := cmp.Or(g.Identity().Validate(), is.logged.CheckRights(g.Identity())); err != nil {
			return nil, 0, err
		}
		is.affectsFollowing = is.affectsFollowing || held[name] != 0 || len(g.Follow) > 0 || last != nil && len(last.Follow) > 0
		if last != nil && len(g.Follow) > 0 {
			is.before[name] = *last
		}
		grants = append(grants, g)
		given, kept = append(given, r.claimsGiven(name)...), append(kept, r.claimsKept(g)...)
	}
	if err := is.checkApart(list.Names, given, kept); err != nil {
		return nil, 0, err
	}
	switch {
	case r.TopicsGiven() || len(unrecorded) == 0:
	case r.Role == pki.RoleGateway:
		// Every topic would include the other gateways' commands.
		err = fmt.Errorf("say what gateway %s may write, since this folder has no record of its topics: give --topics, such as --topics 'meters/{name}/', or --all-topics",
			namelist.Quote(unrecorded[0]))
	default:
		err = r.checkNoneNarrower(is.Cluster, unrecorded[0])
	}
	return grants, rotated, err
}

// claimsGiven returns what the flags' patterns give a name. A prefix that is spelled out is no claim, since it may be meant to cover others.
func (r *Rights) claimsGiven(name string) []claim {
	patterns := slices.DeleteFunc(slices.Concat(r.Topics, r.Follow), func(pattern string) bool { return !strings.Contains(pattern, nameField) })
	return claimsOf(name, prefixesFor(name, patterns), true)
}

// claimsKept returns what a grant has from the one before it.
func (r *Rights) claimsKept(g registry.Grant) (claims []claim) {
	if len(r.Topics) == 0 {
		claims = claimsOf(g.Name, g.Topics, true)
	}
	if len(r.Follow) == 0 {
		claims = append(claims, claimsOf(g.Name, g.Follow, true)...)
	}
	return claims
}

// last returns the newest of the grants that have this role, or nil.
func (r *Rights) last(grants []registry.Grant) (last *registry.Grant) {
	for i, g := range grants {
		if g.Role == r.Role && (last == nil || g.Issued > last.Issued) {
			last = &grants[i]
		}
	}
	return last
}

func (r *Rights) grant(name string, last *registry.Grant) registry.Grant {
	g := registry.Grant{Name: name, Role: r.Role, Lifetime: config.Duration{Duration: pki.DefaultLifetime}}
	g.Topics, g.Follow = prefixesFor(name, r.Topics), prefixesFor(name, r.Follow)
	if last != nil {
		g.Priority, g.Lifetime = last.Priority, cmp.Or(last.Wanted, last.Lifetime)
		if !r.NoFollow && len(r.Follow) == 0 {
			g.Follow = last.Follow
		}
		if !r.TopicsGiven() {
			g.Topics = last.Topics
		}
	}
	g.Priority, g.Lifetime = *cmp.Or(r.Priority, &g.Priority), *cmp.Or(r.Lifetime, &g.Lifetime)
	return g
}

func prefixesFor(name string, patterns []string) (prefixes []string) {
	for _, pattern := range patterns {
		prefixes = append(prefixes, prefixFor(name, pattern))
	}
	return prefixes
}

// checkNoneNarrower lets a name that is not on record have every topic unasked only if all of its role
// are known to have that. Otherwise it may be a narrower one that is mistyped, or older than the register.
func (r *Rights) checkNoneNarrower(cluster config.Cluster, name string) error {
	const fix = "give --topics, or --all-topics"
	grants, complete, err := registry.Of(cluster).GrantsButGateways()
	if err != nil {
		return err
	}
	if !complete {
		return fmt.Errorf("say what %s %s may read, since this folder has no record of whether it was issued before, with fewer topics: %s", r.Role, namelist.Quote(name), fix)
	}
	if at := slices.IndexFunc(grants, func(g registry.Grant) bool { return g.Role == r.Role && len(g.Topics) > 0 }); at >= 0 {
		return fmt.Errorf("say what %s %s may read, since the name is new here, and others such as %s may read only some topics: %s",
			r.Role, namelist.Quote(name), namelist.Quote(grants[at].Name), fix)
	}
	return nil
}
