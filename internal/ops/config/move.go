package config

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
)

// DefaultCopyRate is how fast a moving replica copies old records, in bytes a second.
const DefaultCopyRate = 32 * MiB

// Moved is the part of a node.toml by which a replica tells the others of its new machine.
type Moved struct {
	Since uint64 `toml:"since"` // see [Residence]
	Link  string `toml:"link"`  // as edges dial it
	Admin string `toml:"admin"` // as operators dial it
	// CopyRate is set if the old machine still serves. The new one then copies the log before it takes over.
	CopyRate Size `toml:"copy_rate,omitempty"`
}

// Residence returns where the replica has moved to, if its node.toml says that it has.
func (r Replica) Residence() Residence {
	if r.Moved == nil {
		return Residence{}
	}
	at := Residence{Since: r.Moved.Since, Peer: r.Peers[r.Index], Link: r.Moved.Link, Admin: r.Moved.Admin, Site: r.Made.Site}
	if r.Credential != nil {
		at.Holder = r.Credential.Holder()
	}
	return at
}

// After returns a replica's addresses once it has moved.
func (r ReplicaAddresses) After(move Residence) ReplicaAddresses {
	if move.Since == 0 || checkDial("address", []string{move.Peer, move.Link, move.Admin}) != nil {
		return r
	}
	if host, port, err := net.SplitHostPort(r.Metrics); err == nil && port == usualMetricsPort(r.Peer) {
		r.Metrics = net.JoinHostPort(host, usualMetricsPort(move.Peer)) // another replica on the new host may have the old port
	}
	if _, port, err := net.SplitHostPort(r.Metrics); err == nil && net.ParseIP(Host(move.Peer)).IsLoopback() {
		r.Metrics = net.JoinHostPort(Host(move.Peer), port) // as in addressesOn
	}
	return ReplicaAddresses{move.Peer, move.Link, move.Admin, r.Metrics}
}

// usualMetricsPort returns the one that goes with a replica's validated peer address, unless its operator has chosen another.
func usualMetricsPort(peer string) string {
	port, _ := strconv.Atoi(portOf(peer))
	return portOf(replicaAt("", port, 0).Metrics)
}

// WithMoves returns c with the moves of a group's replicas that were made from other copies of the folder. They are as Book.Moves gives them.
func (c Cluster) WithMoves(group int, moves []Residence) Cluster {
	for index, move := range moves[:min(len(moves), c.SizeOf(group))] {
		place := c.Place(group, index)
		if name := c.ReplicaName(place); move.Since > c.MovedAt[name] {
			c.Replicas, c.Former = slices.Clone(c.Replicas), maps.Clone(c.Former)
			c.Replicas[place], c.MovedAt = c.Replicas[place].After(move), merged(maps.Clone(c.MovedAt), map[string]uint64{name: move.Since})
			if !c.IsBack(place) {
				delete(c.Former, name)
			}
		}
	}
	return c
}

// IsBack reports whether another operator has put a replica on the host that its last move from this folder was to leave.
// The folder keeps that until ForgetReturn, so that no wait tells its operator to delete the replica there.
func (c Cluster) IsBack(place int) bool {
	former, moved := c.Former[c.ReplicaName(place)]
	return moved && strings.EqualFold(Host(former.Peer), Host(c.Replicas[place].Peer))
}

// ForgetReturn returns c with IsBack false of a replica.
func (c Cluster) ForgetReturn(place int) Cluster {
	if c.IsBack(place) {
		c.Former = maps.Clone(c.Former)
		delete(c.Former, c.ReplicaName(place))
	}
	return c
}

// CheckArrival is layout.CheckMachine and layout.CheckSite for a primary, when a replica is about to take over at a peer address.
// It goes by where the others are now, which a command cannot know while another operator's move is under way. sites is by host.
func (b *Book) CheckArrival(index int, address string, sites map[string]string) error {
	host, former, beside := Host(address), Host(b.Whereabouts(index)), 0
	for other := range b.Len() {
		there := Host(b.Whereabouts(other))
		switch {
		case other == index:
		case SameMachine(there, host) && b.Residence(other).Since > 0:
			return fmt.Errorf("%s has replica %d, and its loss would then cost the group two replicas; move this one elsewhere", host, other)
		case sites[there] == sites[host]:
			beside++
		}
	}
	if site := sites[host]; site != "" && site != sites[former] && beside >= b.Len()/2 {
		return fmt.Errorf("site %s already has %d of the group's %d replicas; move this one elsewhere", site, beside, b.Len())
	}
	return nil
}

// IsMoving reports whether a replica was told to move later than it is known to have last arrived.
func (c Cluster) IsMoving(place int, arrived Residence) bool {
	_, told := c.Former[c.ReplicaName(place)]
	return told && c.MovedAt[c.ReplicaName(place)] > arrived.Since
}

// WithMovePlan returns c with a move that was asked for, or called off, from another copy of the folder.
func (c Cluster) WithMovePlan(place int, to, arrived Residence, calledOff bool) Cluster {
	name, addresses := c.ReplicaName(place), c.Replicas[place].After(to)
	if to.Since <= arrived.Since || to.Since < c.MovedAt[name] || to.Since == c.MovedAt[name] && !calledOff {
		return c
	}
	if c.IsMoving(place, arrived) {
		c = c.WithoutPendingMove(place, arrived)
	}
	if !calledOff {
		c.Former = maps.Collect(maps.All(c.Former))
		c.Former[name] = c.Replicas[place].After(arrived)
		c.Replicas = slices.Clone(c.Replicas)
		c.Replicas[place], c.MovedAt = addresses, merged(maps.Clone(c.MovedAt), map[string]uint64{name: to.Since})
	}
	return c
}

// WithoutPendingMove returns c with a replica back where it last arrived.
func (c Cluster) WithoutPendingMove(place int, arrived Residence) Cluster {
	name := c.ReplicaName(place)
	c.Replicas, c.Former, c.MovedAt = slices.Clone(c.Replicas), maps.Clone(c.Former), maps.Clone(c.MovedAt)
	c.Replicas[place] = c.Former[name]
	delete(c.Former, name)
	delete(c.MovedAt, name)
	if arrived.Since > 0 {
		c.MovedAt[name] = arrived.Since
	}
	return c
}

// Destination returns where a replica was last told to move.
func (c Cluster) Destination(place int) Residence {
	at := c.Replicas[place]
	return Residence{Since: c.MovedAt[c.ReplicaName(place)], Peer: at.Peer, Link: at.Link, Admin: at.Admin}
}

// former lists an address of each of some replicas from before its last move, or "". It is nil if none has moved.
func (c Cluster) former(first, end int, address func(ReplicaAddresses) string) (addresses []string) {
	for place := first; place < end; place++ {
		addresses = append(addresses, address(c.ForgetReturn(place).Former[c.ReplicaName(place)]))
	}
	if slices.Max(addresses) == "" {
		return nil
	}
	return addresses
}

// FormerAdminAddress returns where operators reached a replica before its last move, or "".
func (c Cluster) FormerAdminAddress(place int) string {
	return c.ForgetReturn(place).Former[c.ReplicaName(place)].Admin
}

func checkFormer(former, present []string) error {
	if len(former) > 0 && len(former) != len(present) {
		return errors.New("former must list every replica, or be left out")
	}
	return nil
}
