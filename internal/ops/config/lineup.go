package config

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// MaxLineup is the highest number of a lineup: see vsr.MaxLineup.
const MaxLineup = 511

// A Lineup is one set of replicas that a group has had, or is to have. The first has the number 0, and each resize makes another.
type Lineup struct {
	Number int `toml:"lineup" json:"lineup"`
	// Since is when it was planned, in Unix nanoseconds. It tells apart two operators' plans for one number.
	Since    uint64             `toml:"since,omitempty" json:"since,string"`
	Replicas []ReplicaAddresses `toml:"replica" json:"replicas"`
	MovedAt  map[string]uint64  `toml:"moved_at,omitempty" json:"-"` // as in Cluster
}

// Text returns the form in which the log and the links carry a lineup.
func (l Lineup) Text() string {
	text, _ := json.Marshal(l)
	return string(text)
}

// ParseLineup is the reverse of Lineup.Text.
func ParseLineup(text string) (l Lineup, err error) {
	if err = json.Unmarshal([]byte(text), &l); err == nil {
		err = l.Validate()
	}
	return l, err
}

// Validate reports everything that is wrong with l.
func (l Lineup) Validate() error {
	var dialled []string
	for _, r := range l.Replicas {
		dialled = append(dialled, r.Peer, r.Link, r.Admin)
	}
	return errors.Join(within("lineup", l.Number, 0, MaxLineup), checkReplicaCount(len(l.Replicas)), checkDial("address", dialled))
}

// Hosts lists the host of each replica.
func (l Lineup) Hosts() []string {
	return collect(l.Replicas, func(r ReplicaAddresses) string { return Host(r.Peer) })
}

// Resized describes a group for which a resize has been asked.
type Resized struct {
	Group  int    `toml:"group"`
	Lineup int    `toml:"lineup" comment:"The group's replicas in this file are of this lineup, and there are so many."`
	Size   int    `toml:"size"`
	Since  uint64 `toml:"since,omitempty"`
	// Other is on the other side of the latest resize. No file says when that is done: the replicas do.
	Other *Lineup `toml:"other,omitempty" comment:"The lineup before or after that one. The replicas say which of the two serves."`
}

// Resizes has at most one element for each group.
type Resizes []Resized

// Of returns a group's element, or the zero Resized.
func (rs Resizes) Of(group int) Resized {
	for _, r := range rs {
		if r.Group == group {
			return r
		}
	}
	return Resized{}
}

// With returns the list with a group's entry replaced or added.
func (rs Resizes) With(next Resized) Resizes {
	rs = append(slices.DeleteFunc(slices.Clone(rs), func(r Resized) bool { return r.Group == next.Group }), next)
	slices.SortFunc(rs, func(a, b Resized) int { return a.Group - b.Group })
	return rs
}

// WithoutOther forgets a group's other lineup.
func (rs Resizes) WithoutOther(group int) Resizes {
	r := rs.Of(group)
	if r.Other == nil {
		return rs
	}
	r.Other = nil
	return rs.With(r)
}

// size returns how many of a file's replicas a group has. Those that were never resized have equal shares of the rest.
func (rs Resizes) size(group, groups, replicas int) int {
	for _, r := range rs {
		if r.Group == group {
			return r.Size
		}
		groups, replicas = groups-1, replicas-r.Size
	}
	return max(1, replicas/max(1, groups))
}

// first returns where a group begins among a file's replicas.
func (rs Resizes) first(group, groups, replicas int) (place int) {
	for earlier := range group {
		place += rs.size(earlier, groups, replicas)
	}
	return place
}

func (rs Resizes) check(groups, replicas int) (err error) {
	for i, r := range rs {
		err = errors.Join(err, within("a resized group", r.Group, 0, groups-1), within("lineup", r.Lineup, 0, MaxLineup))
		if i > 0 && r.Group <= rs[i-1].Group {
			err = errors.Join(err, errors.New("resized must list each group once, in order"))
		}
		if r.Other != nil {
			err = errors.Join(err, r.Other.Validate())
		}
	}
	if listed := rs.first(groups, groups, replicas); len(rs) > 0 && listed != replicas {
		err = errors.Join(err, fmt.Errorf("%d replicas are listed, which does not fit the groups' sizes; undo any edit of the list", replicas))
	}
	for group := 0; err == nil && group < groups; group++ {
		err = checkReplicaCount(min(replicas, rs.size(group, groups, replicas)))
	}
	return err
}

// Lineup returns the one that c lists for a group.
func (c Cluster) Lineup(group int) Lineup {
	r := c.Resized.Of(group)
	l := Lineup{Number: r.Lineup, Since: r.Since, Replicas: c.replicasOf(group)}
	for index := range l.Replicas {
		if name := c.ReplicaName(c.Place(group, index)); c.MovedAt[name] != 0 {
			l.MovedAt = merged(l.MovedAt, map[string]uint64{name: c.MovedAt[name]})
		}
	}
	return l
}

// WithLineup returns c with other replicas for a group. It keeps the present ones as the group's other lineup.
func (c Cluster) WithLineup(group int, l Lineup) Cluster {
	present := c.Lineup(group)
	if l.Number == present.Number && l.Since == present.Since {
		return c
	}
	c.FirstPort, c.Former, c.MovedAt = c.BasePort(), maps.Clone(c.Former), maps.Clone(c.MovedAt)
	first, end := c.Place(group, 0), c.Place(group+1, 0)
	for place := first; place < end; place++ {
		delete(c.Former, c.ReplicaName(place))
		delete(c.MovedAt, c.ReplicaName(place))
	}
	c.Replicas, c.MovedAt = slices.Concat(c.Replicas[:first], l.Replicas, c.Replicas[end:]), merged(c.MovedAt, l.MovedAt)
	c.Resized = c.Resized.With(Resized{Group: group, Lineup: l.Number, Size: len(l.Replicas), Since: l.Since, Other: &present})
	return c
}

// Planned returns the lineup that is to follow the one which c lists for a group, or nil.
func (c Cluster) Planned(group int) *Lineup {
	if r := c.Resized.Of(group); r.Other != nil && r.Other.Number > r.Lineup {
		return r.Other
	}
	return nil
}

func merged(into, from map[string]uint64) map[string]uint64 {
	if into == nil {
		return maps.Clone(from)
	}
	maps.Copy(into, from)
	return into
}

// FolderName returns that of the replica at a place. It differs from lineup to lineup, since two may share a host.
func (c Cluster) FolderName(place int) string {
	group, _ := c.Seat(place)
	if lineup := c.Resized.Of(group.Index).Lineup; lineup > 0 {
		return fmt.Sprint(c.ReplicaName(place), ".", lineup)
	}
	return c.ReplicaName(place)
}

// Renumbered returns c with another number for a group's lineup, and so with other folders for its replicas.
func (c Cluster) Renumbered(group, lineup int) Cluster {
	c.Resized = c.Resized.With(Resized{Group: group, Lineup: lineup, Size: c.SizeOf(group)})
	return c
}
