// Package layout decides which hosts and sites may have a group's replicas.
package layout

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A layout says which host has each replica. Its rules are that a host has at most one
// ReplicaFile of a group, and a site less than half of them, in whatever order the replicas move. Within those, it evens out the
// replicas and the preferred primaries, which are those of index 0.
type layout struct {
	hosts []string
	sites []string // of each host; "" if there are none
	seats []seat   // of each replica
	on    []int    // the host of each replica, group by group; nowhere if it has none yet
	// from has where each replica runs until it has moved, or may if an earlier move goes through.
	from [][]location
}

// A seat is a replica's place in its group, which has so many.
type seat struct{ group, index, size int }

type location struct{ host, site string }

const nowhere = -1

func newLayout(hosts []string, sites config.Sites, sizes []int) (*layout, error) {
	l, size := &layout{hosts: hosts}, slices.Max(sizes)
	for _, host := range hosts {
		l.sites = append(l.sites, sites.Of(host))
	}
	for group, size := range sizes {
		for index := range size {
			l.seats, l.on = append(l.seats, seat{group, index, size}), append(l.on, nowhere)
		}
	}
	l.from = make([][]location, len(l.on))
	for i, host := range hosts {
		if slices.ContainsFunc(hosts[:i], func(other string) bool { return config.SameMachine(host, other) }) {
			return nil, fmt.Errorf("host %s is given twice", host)
		}
	}
	if len(hosts) < size {
		return nil, fmt.Errorf("a group of %d replicas needs %d hosts, and %d were given", size, size, len(hosts))
	}
	if len(sites) == 0 {
		return l, nil
	}
	room := 0
	for site, members := range sites {
		room += min(len(members), size/2)
		for i, host := range members {
			if sites.Of(host) != site || slices.Index(members, host) != i {
				return nil, fmt.Errorf("host %s is given twice", host)
			}
		}
	}
	if room < size {
		return nil, fmt.Errorf("a site may have only %d of a group's %d replicas, or its loss would stop the group, and these sites have room for %d: add a site, or a host to a small one",
			size/2, size, room)
	}
	return l, nil
}

// allows reports whether the replica at a place may be on a host.
func (l *layout) allows(place, host int) bool {
	site, first, atSite := l.sites[host], place-l.seats[place].index, 0
	for other := first; other < first+l.seats[place].size; other++ {
		switch at := l.on[other]; {
		case other == place:
		case at == host || l.isOn(other, l.hosts[host]) && !l.isOn(place, l.hosts[host]):
			return false
		case at != nowhere && site != "" && l.sites[at] == site:
			atSite++
		case l.isIn(other, site) && !l.isIn(place, site): // it may leave only after this one has come
			atSite++
		}
	}
	return atSite < l.seats[place].size/2
}

func (l *layout) isOn(place int, host string) bool {
	return slices.ContainsFunc(l.from[place], func(at location) bool { return config.SameMachine(at.host, host) })
}

func (l *layout) isIn(place int, site string) bool {
	return site != "" && slices.ContainsFunc(l.from[place], func(at location) bool { return at.site == site })
}

// loads counts each host's replicas, and its preferred primaries.
func (l *layout) loads() (replicas, primaries []int) {
	replicas, primaries = make([]int, len(l.hosts)), make([]int, len(l.hosts))
	for place, host := range l.on {
		if host != nowhere {
			replicas[host]++
			if l.seats[place].index == 0 {
				primaries[host]++
			}
		}
	}
	return replicas, primaries
}

// fill gives a host to each replica that has none, the preferred primaries first. With
// withinSite it places only those that can stay in their site.
func (l *layout) fill(withinSite bool) {
	for index := range wire.MaxReplicas {
		for place, seat := range l.seats {
			if seat.index == index && l.on[place] == nowhere {
				l.on[place] = l.best(place, withinSite)
			}
		}
	}
}

// best returns the host that should take a replica, or nowhere if none may.
func (l *layout) best(place int, withinSite bool) int {
	replicas, primaries := l.loads()
	if l.seats[place].index != 0 {
		clear(primaries)
	}
	// Ties go round from the host of the replica before, so that each index spreads too.
	best, start := nowhere, 0
	if l.seats[place].index != 0 {
		start = l.on[place-1] + 1
	}
	for step := range l.hosts {
		host := (start + step) % len(l.hosts)
		if withinSite && !l.isIn(place, l.sites[host]) {
			continue
		}
		if l.allows(place, host) && (best == nowhere || cmp.Or(primaries[host]-primaries[best], replicas[host]-replicas[best]) < 0) {
			best = host
		}
	}
	return best
}

// even moves replicas, one at a time, for as long as that evens the hosts out. It shares the
// moves among the groups, since those of one group must wait for each other.
func (l *layout) even() {
	for moves := make([]int, len(l.on)); ; {
		replicas, primaries := l.loads()
		best, bestTo, bestGain := nowhere, nowhere, [3]int{}
		for place, from := range l.on {
			for to := range l.hosts {
				gain := [3]int{0, replicas[from] - replicas[to] - 1, -moves[l.seats[place].group]}
				if l.seats[place].index == 0 {
					gain[0] = primaries[from] - primaries[to] - 1
				}
				if to != from && min(gain[0], gain[1]) >= 0 && slices.Compare(gain[:], bestGain[:]) > 0 && l.allows(place, to) {
					best, bestTo, bestGain = place, to, gain
				}
			}
		}
		if best == nowhere {
			return
		}
		l.on[best] = bestTo
		moves[l.seats[best].group]++
	}
}

// dealt returns each replica's host.
func (l *layout) dealt() (hosts []string) {
	for _, host := range l.on {
		hosts = append(hosts, l.hosts[host])
	}
	return hosts
}

// Deal returns the host of each replica of a new cluster, group by group, for [Spec.Place].
func Deal(hosts []string, sites config.Sites, groups, size int) ([]string, error) {
	l, err := newLayout(hosts, sites, slices.Repeat([]int{size}, groups))
	if err != nil {
		return nil, err
	}
	l.fill(false)
	l.even()
	return l.dealt(), nil
}

// Spread returns the host that each replica should have if the cluster is to use
// these hosts and no others. It moves few. pending has the places of those that have yet to finish a move.
func Spread(c config.Cluster, hosts []string, sites config.Sites, pending ...int) ([]string, error) {
	sizes := make([]int, c.GroupCount())
	for group := range sizes {
		sizes[group] = c.SizeOf(group)
	}
	l, err := newLayout(hosts, sites, sizes)
	if err != nil {
		return nil, err
	}
	for place := range c.Replicas {
		for _, host := range possibleHosts(c, place, pending) {
			l.from[place] = append(l.from[place], location{host, cmp.Or(sites.Of(host), c.Sites.Of(host))})
		}
	}
	for place, r := range c.Replicas {
		for host, name := range hosts {
			if l.on[place] == nowhere && strings.EqualFold(name, config.Host(r.Peer)) && l.allows(place, host) {
				l.on[place] = host
			}
		}
	}
	l.fill(true)
	l.fill(false)
	if place := slices.Index(l.on, nowhere); place >= 0 {
		return nil, fmt.Errorf("%s has nowhere to go until other replicas of its group have moved; spread in steps, and let each finish", c.ReplicaName(place))
	}
	l.even()
	return l.dealt(), nil
}

// possibleHosts lists where a replica is, or is going.
func possibleHosts(c config.Cluster, place int, pending []int) []string {
	hosts := []string{config.Host(c.Replicas[place].Peer)}
	if slices.Contains(pending, place) {
		hosts = append(hosts, config.Host(c.Former[c.ReplicaName(place)].Peer))
	}
	return hosts
}

// othersOn lists the other replicas of a replica's group that are, or are going to be, on a host that matches.
func othersOn(c config.Cluster, place int, pending []int, matches func(host string) bool) (others []int) {
	group, _ := c.Seat(place)
	for other := c.Place(group.Index, 0); other < c.Place(group.Index+1, 0); other++ {
		if other != place && slices.ContainsFunc(possibleHosts(c, other, pending), matches) {
			others = append(others, other)
		}
	}
	return others
}

// CheckMachine refuses a host that has another replica of the group. pending is as for Spread.
func CheckMachine(c config.Cluster, place int, host string, pending ...int) error {
	others := othersOn(c, place, pending, func(other string) bool { return config.SameMachine(other, host) })
	if len(others) > 0 && !strings.EqualFold(host, config.Host(c.Replicas[place].Peer)) {
		return fmt.Errorf("%s has %s, and its loss would then cost the group two replicas", host, c.ReplicaName(others[0]))
	}
	return nil
}

// CheckReplacement is CheckMachine and CheckSite for a dead replica's new host. That may also be
// one that no site lists, or any in the replica's own site, which makes nothing worse.
func CheckReplacement(c config.Cluster, place int, host string, pending ...int) error {
	err := CheckMachine(c, place, host, pending...)
	if site := c.Sites.Of(host); err == nil && site != "" && site != c.Sites.Of(config.Host(c.Replicas[place].Peer)) {
		if err = CheckSite(c, place, host, pending...); err != nil {
			err = fmt.Errorf("%w; if no other site can take it, first take %s out of [sites] in %s", err, host, config.ClusterFile)
		}
	}
	return err
}

// CheckSite refuses a move that would let the loss of one site stop a group. pending is as for Spread.
func CheckSite(c config.Cluster, place int, host string, pending ...int) error {
	if len(c.Sites) == 0 {
		return nil
	}
	site := c.Sites.Of(host)
	if site == "" {
		return fmt.Errorf("no site has the host %s: add it to [sites] in %s", host, config.ClusterFile)
	}
	there := len(othersOn(c, place, pending, func(other string) bool { return c.Sites.Of(other) == site }))
	if group, _ := c.Seat(place); there >= c.SizeOf(group.Index)/2 {
		return fmt.Errorf("site %s already has %d of the group's %d replicas, and with one more its loss would stop the group", site, there, c.SizeOf(group.Index))
	}
	return nil
}
