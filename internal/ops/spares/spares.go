// Package spares is what operators do about healing: they enrol and remove spares, and set the delay and pauses.
// Any group with a primary takes such a change. Only recording a host's site needs the first.
package spares

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/layout"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/replica/blocklist"
	"corvale.example/harrowgate/internal/replica/directory"
	"corvale.example/harrowgate/internal/replica/healing"
)

// A Pool is a cluster's spares, as its groups' primaries knew them when it was opened.
type Pool struct {
	healing.Facts
	Date time.Time // the cluster's

	cluster config.Cluster
	groups  admin.Groups
	known   directory.Directory
	warn    func(error)
}

// Open asks the groups. warn is told of any that misses a change.
func Open(ctx context.Context, cluster config.Cluster, groups admin.Groups, warn func(error)) (*Pool, error) {
	known, err := groups.Merged(ctx)
	return &Pool{healing.Read(known.Facts(), cluster.ID.String()), known.Date, cluster, groups, known.Directory, warn}, err
}

func (p *Pool) log(ctx context.Context, facts ...directory.Fact) error {
	missed, err := p.groups.Spread(ctx, facts...)
	if missed != nil {
		p.warn(missed)
	}
	if err == nil {
		p.known, err = p.known.With(facts...)
		p.Facts = healing.Read(p.known.Facts(), p.cluster.ID.String())
	}
	return err
}

// Available returns the spares that have no seat, and have not been removed.
func (p *Pool) Available() []healing.Spare {
	return slices.DeleteFunc(slices.Clone(p.Spares), func(s healing.Spare) bool { return !s.Available() })
}

// A Wish describes the spares to enrol on one host.
type Wish struct {
	Host, Site string
	NewSite    bool // the cluster has no host in that site yet
	Count      int
	DiskBudget config.Size // 0 for that of the primary which gives it a seat
	Running    folders.Running
	// Addresses, if it is set, chooses the ports.
	Addresses func(host string, count int) ([]config.ReplicaAddresses, error)
}

// Enrol makes the spares' folders within the cluster's, and tells the groups of them.
func (p *Pool) Enrol(ctx context.Context, w Wish) (made []config.Spare, _ error) {
	authority, err := p.cluster.Authority()
	if err != nil {
		return nil, err
	}
	if room := healing.MaxSpares - len(p.Available()); w.Count < 1 || w.Count > room {
		return nil, fmt.Errorf("cannot enrol %d spares; a cluster has at most %d, so give from 1 to %d", w.Count, healing.MaxSpares, room)
	}
	sites, err := p.sitesWith(w)
	if err := cmp.Or(config.CheckHost(w.Host), err); err != nil {
		return nil, err
	}
	var facts []directory.Fact
	places, err := p.place(w)
	for _, at := range places {
		at.Metrics = w.Running.MetricsLike(at.Metrics)
		name := pki.SparePrefix + strings.ToLower(rand.Text()[:6])
		spare, failure := config.CreateSpare(filepath.Join(p.cluster.Dir, name), authority, at, p.cluster.ListenHost, w.DiskBudget)
		if err = errors.Join(err, failure); failure == nil {
			made, err = append(made, spare), errors.Join(err, p.warnOfRemoved(spare))
			facts = append(facts, healing.Spare{Name: name, Cluster: p.cluster.ID.String(), Host: strings.ToLower(w.Host), Peer: at.Peer, Link: at.Link, Admin: at.Admin}.Fact())
		}
	}
	var sited []directory.Fact
	if err == nil {
		sited, err = p.recordSites(ctx, sites)
	}
	if err == nil {
		err = p.log(ctx, append(sited, facts...)...)
	}
	if err != nil {
		for _, spare := range made {
			err = errors.Join(err, os.RemoveAll(spare.Dir))
		}
		return nil, err
	}
	if err := p.file(); err != nil {
		p.warn(err)
	}
	return made, nil
}

// warnOfRemoved has a new spare refuse the calls of removed ones from its first moment. Primaries tell it of the rest.
func (p *Pool) warnOfRemoved(spare config.Spare) error {
	removed := config.ShutOut{}
	for _, s := range p.Spares {
		if s.Removed {
			removed[s.Name] = uint64(p.Date.UnixNano())
		}
	}
	list, _, err := blocklist.Open(spare.Folder())
	if err != nil || len(list.Add(removed.Revocations())) == 0 {
		return err
	}
	return list.Save()
}

// sitesWith returns the site of every replica's host, and of a new spare's. It returns none for a cluster without sites.
func (p *Pool) sitesWith(w Wish) (map[string]string, error) {
	cluster, err := layout.WithRecordedSites(p.cluster, p.Sites)
	if err != nil {
		return nil, err
	}
	host, sites := strings.ToLower(w.Host), layout.SitesInUse(cluster)
	taken, names := maps.Clone(sites), slices.Collect(maps.Keys(cluster.Sites))
	for _, s := range p.Available() {
		taken[s.Host], names = p.Sites[s.Host], append(names, p.Sites[s.Host])
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	switch sites[host] = cmp.Or(w.Site, p.Sites[host], cluster.Sites.Of(host)); {
	case len(cluster.Sites) == 0 && w.Site != "":
		return nil, errors.New(`the cluster has no sites; first give its hosts theirs, with "harrowgate spread --site"`)
	case len(cluster.Sites) == 0:
		return nil, nil
	case sites[host] == "":
		return nil, fmt.Errorf("say which site %s is in, with --site; the cluster has %s", host, strings.Join(names, ", "))
	case cmp.Or(taken[host], cluster.Sites.Of(host), sites[host]) != sites[host]:
		return nil, fmt.Errorf("%s is in site %s, not in %s", host, cmp.Or(taken[host], cluster.Sites.Of(host)), sites[host])
	case !w.NewSite && !slices.Contains(names, sites[host]):
		return nil, fmt.Errorf("the cluster has no site %q, only %s; if that one can fail apart from all of those, add --new-site", sites[host], strings.Join(names, ", "))
	}
	return sites, nil
}

// recordSites sees to it that the directory has some hosts' sites. It returns those facts, which no group may get later than a spare's.
func (p *Pool) recordSites(ctx context.Context, sites map[string]string) (facts []directory.Fact, _ error) {
	if slices.ContainsFunc(slices.Collect(maps.Keys(sites)), func(host string) bool { return sites[host] != p.Sites[host] }) {
		if err := p.groups[0].RecordSites(ctx, sites); err != nil {
			return nil, fmt.Errorf("group 0 must record the hosts' sites first: %w", err)
		}
		recorded, err := p.groups[0].Directory(ctx)
		if err != nil {
			return nil, err
		}
		p.known, _ = p.known.With(recorded.Facts...) // each has been in a directory
	}
	for host := range sites {
		if f := p.known.Get(directory.Site.Key(host)); f.Stamp != 0 {
			facts = append(facts, f)
		}
	}
	return facts, nil
}

func (p *Pool) place(w Wish) ([]config.ReplicaAddresses, error) {
	if w.Addresses != nil {
		return w.Addresses(w.Host, w.Count)
	}
	c := p.cluster
	c.Spares = addressesOf(p.Spares, healing.Spare.Available)
	return c.FreeAddresses(slices.Repeat([]string{w.Host}, w.Count)), nil
}

// Remove revokes a spare, keeps it from getting a seat, and calls off one that it is copying for. It first shows the revocation to record.
func (p *Pool) Remove(ctx context.Context, name string, record func(...admin.Revocation)) error {
	switch spare := p.Spare(name); {
	case spare.Name == "":
		return fmt.Errorf("the cluster has no spare %q; \"harrowgate heal\" lists them", name)
	case spare.Seated != nil:
		return fmt.Errorf("%s has become %s, and is no spare any more; see \"harrowgate move\" and \"harrowgate replace\"", name, spare.Seated.Replica)
	default:
		spare.Removed = true
		revocation := admin.Revocation{Name: name, IssuedBefore: uint64(p.Date.UnixNano())}
		if err := p.log(ctx, spare.Fact()); err != nil {
			return err
		}
		record(revocation)
		_, err := p.groups.RevokeSpare(ctx, revocation) // a group that misses it revokes the spare when it hears of the removal
		return err
	}
}

// SetAfter sets how long a replica is away before it is rebuilt.
func (p *Pool) SetAfter(ctx context.Context, after time.Duration) error {
	if after < healing.LeastAfter || after > healing.MostAfter {
		return fmt.Errorf("--after is %v; it must be from %v to %v", after, healing.LeastAfter, config.Duration{Duration: healing.MostAfter})
	}
	return p.log(ctx, healing.AfterFact(p.known, after, p.Date))
}

// Pause has a pause end so long from now, or at once for 0.
func (p *Pool) Pause(ctx context.Context, pause healing.Pause, length time.Duration) (healing.Pause, error) {
	pause.Host, pause.From, pause.Until = strings.ToLower(pause.Host), p.Date.UTC(), p.Date.Add(length).UTC()
	_, inUse := layout.SitesInUse(p.cluster)[pause.Host]
	switch same := func(old healing.Pause) bool { return old.Scope() == pause.Scope() && old.Until.After(p.Date) }; {
	case length == 0 && !slices.ContainsFunc(p.Pauses, same):
		return pause, fmt.Errorf("healing is not paused for %s; \"harrowgate heal\" lists the pauses", pause.Scope())
	case length == 0:
		pause.Until = time.Time{}
	case pause.Host != "" && !inUse && !slices.ContainsFunc(p.Spares, func(s healing.Spare) bool { return s.Host == pause.Host }):
		return pause, fmt.Errorf("no replica or spare is on the host %q", pause.Host)
	case pause.Site != "" && !slices.Contains(slices.Collect(maps.Values(p.Sites)), pause.Site):
		return pause, fmt.Errorf("no host is recorded as being in the site %q", pause.Site)
	}
	return pause, p.log(ctx, pause.Fact(p.known, p.Date))
}
