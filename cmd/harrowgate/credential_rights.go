package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/namelist"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// askTimeout is how long "credential issue" waits for each answer of the cluster.
const askTimeout = 3 * time.Second

// rights are the flags that say what a credential may do. One that is left out
// keeps the value of the name's last certificate, so that rotating widens nothing.
type rights struct {
	flags     *pflag.FlagSet
	role      string
	topics    []string
	allTopics bool
	follow    []string
	noFollow  bool
	priority  bool
	lifetime  config.Duration

	affectsFollowing bool                    // some grant has prefixes to follow, or its name may have a hold
	before           map[string]config.Grant // the last grant of each name that is to follow something
}

func newRights(flags *pflag.FlagSet) *rights {
	r := &rights{flags: flags, before: map[string]config.Grant{}, lifetime: config.Duration{Duration: pki.DefaultLifetime}}
	flags.StringVar(&r.role, "role", "", "gateway (writes), consumer (reads) or admin")
	flags.StringSliceVar(&r.topics, "topics", nil, "topic `prefixes` allowed, in which {name} stands for the name (default as before; a new gateway needs this or --all-topics, and so does a new consumer once any has fewer topics)")
	flags.BoolVar(&r.allTopics, "all-topics", false, "allow every topic, whatever the name had before")
	flags.StringSliceVar(&r.follow, "follow", nil, "topic `prefixes` that a gateway may also read, with {name} as in --topics (default as before, or none)")
	flags.BoolVar(&r.noFollow, "no-follow", false, "let a gateway read nothing, whatever the name had before")
	flags.BoolVar(&r.priority, "priority", false, "admit it first when the session table is full")
	flags.Var(&r.lifetime, "lifetime", "how long the certificate is valid")
	return r
}

func (r *rights) check() error {
	if !slices.Contains([]pki.Role{pki.RoleGateway, pki.RoleConsumer, pki.RoleAdmin}, pki.Role(r.role)) {
		return fmt.Errorf("--role is %q; give gateway, consumer or admin", r.role)
	}
	if r.noFollow && len(r.follow) > 0 {
		return fmt.Errorf("give either --follow %s or --no-follow", shellWords(strings.Join(r.follow, ",")))
	}
	if r.allTopics && len(r.topics) > 0 {
		return fmt.Errorf("give either --topics %s or --all-topics", shellWords(strings.Join(r.topics, ",")))
	}
	return cmp.Or(checkNoWildcards("--topics", r.topics), checkNoWildcards("--follow", r.follow))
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

func (r *rights) topicsGiven() bool { return r.allTopics || len(r.topics) > 0 }

// grants decides what each name gets, and counts those that were issued before.
// replaced is the credential that the new file overwrites, or nil.
func (r *rights) grants(op *operator, list namelist.List, replaced *pki.Credential) (grants []config.Grant, rotated int, err error) {
	for _, heading := range list.Ignored {
		if word := strings.ToLower(heading); !r.topicsGiven() && (strings.Contains(word, "topic") || strings.Contains(word, "prefix")) {
			return nil, 0, fmt.Errorf("the list's column %q is not read; give --topics, or --all-topics", heading)
		}
	}
	if slices.Contains(list.Names, pki.AdminName) {
		return nil, 0, fmt.Errorf("name %q is reserved for the cluster's own use; see \"harrowgate renew\"", pki.AdminName)
	}
	register, err := op.cluster.Register(list.Names)
	if err != nil {
		return nil, 0, err
	}
	held, err := op.cluster.UnfinishedHolds()
	if err != nil {
		return nil, 0, err
	}
	var unrecorded []string
	var given, kept []claim
	for _, name := range list.Names {
		earlier := register.Grants[name]
		if replaced != nil && replaced.Name == name && replaced.Authority() == op.cluster.AuthorityID() {
			earlier = append(earlier, config.GrantOf(replaced))
		}
		last := r.last(earlier)
		if last != nil {
			rotated++
		} else {
			unrecorded = append(unrecorded, name)
		}
		g := r.grant(name, last)
		if err := cmp.Or(identityOf(g).Validate(), op.cluster.CheckGrant(g)); err != nil {
			return nil, 0, err
		}
		r.affectsFollowing = r.affectsFollowing || held[name] != 0 || len(g.Follow) > 0 || last != nil && len(last.Follow) > 0
		if last != nil && len(g.Follow) > 0 {
			r.before[name] = *last
		}
		grants = append(grants, g)
		given, kept = append(given, r.claimsGiven(name)...), append(kept, r.claimsKept(g)...)
	}
	if err := op.checkApart(given, kept); err != nil {
		return nil, 0, err
	}
	switch {
	case r.topicsGiven() || len(unrecorded) == 0:
	case pki.Role(r.role) == pki.RoleGateway:
		// Every topic would include the other gateways' commands.
		err = fmt.Errorf("say what gateway %s may write, since this folder has no record of its topics: give --topics, such as --topics 'meters/{name}/', or --all-topics",
			quote(unrecorded[0]))
	default:
		err = r.checkNoneNarrower(op, unrecorded[0])
	}
	return grants, rotated, err
}

// claimsGiven returns what the flags' patterns give a name. A prefix that is spelled out is no claim, since it may be meant to cover others.
func (r *rights) claimsGiven(name string) []claim {
	patterns := slices.DeleteFunc(slices.Concat(r.topics, r.follow), func(pattern string) bool { return !strings.Contains(pattern, nameField) })
	return claimsOf(name, prefixesFor(name, patterns), true)
}

// claimsKept returns what a grant has from the one before it.
func (r *rights) claimsKept(g config.Grant) (claims []claim) {
	if len(r.topics) == 0 {
		claims = claimsOf(g.Name, g.Topics, true)
	}
	if len(r.follow) == 0 {
		claims = append(claims, claimsOf(g.Name, g.Follow, true)...)
	}
	return claims
}

// last returns the newest of the grants that have this role, or nil.
func (r *rights) last(grants []config.Grant) (last *config.Grant) {
	for i, g := range grants {
		if g.Role == pki.Role(r.role) && (last == nil || g.Issued > last.Issued) {
			last = &grants[i]
		}
	}
	return last
}

func (r *rights) grant(name string, last *config.Grant) config.Grant {
	g := config.Grant{Name: name, Role: pki.Role(r.role), Priority: r.priority, Lifetime: r.lifetime}
	g.Topics, g.Follow = prefixesFor(name, r.topics), prefixesFor(name, r.follow)
	if last == nil {
		return g
	}
	if !r.noFollow && len(r.follow) == 0 {
		g.Follow = last.Follow
	}
	if !r.topicsGiven() {
		g.Topics = last.Topics
	}
	if !r.flags.Changed("priority") {
		g.Priority = last.Priority
	}
	if !r.flags.Changed("lifetime") {
		g.Lifetime = last.Lifetime
	}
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
func (r *rights) checkNoneNarrower(op *operator, name string) error {
	const fix = "give --topics, or --all-topics"
	grants, complete, err := op.cluster.Grants("")
	if err != nil {
		return err
	}
	if !complete {
		return fmt.Errorf("say what %s %s may read, since this folder has no record of whether it was issued before, with fewer topics: %s", r.role, quote(name), fix)
	}
	if at := slices.IndexFunc(grants, func(g config.Grant) bool { return g.Role == pki.Role(r.role) && len(g.Topics) > 0 }); at >= 0 {
		return fmt.Errorf("say what %s %s may read, since the name is new here, and others such as %s may read only some topics: %s",
			r.role, quote(name), quote(grants[at].Name), fix)
	}
	return nil
}

func identityOf(g config.Grant) pki.Identity {
	return pki.Identity{Name: g.Name, Role: g.Role, Topics: g.Topics, Follow: g.Follow, Priority: g.Priority}
}
