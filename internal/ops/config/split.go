package config

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A Split is a wire.GroupSplit, as files and operators' requests have it.
type Split struct {
	Parent int    `toml:"parent" json:"parent"`
	All    bool   `toml:"all,omitempty" json:"all,omitempty"`
	At     uint64 `toml:"at,omitempty" json:"at,omitempty"`
	ID     ID     `toml:"id" json:"id"`
	Stay   []ID   `toml:"stay,multiline,omitempty" json:"stay,omitempty"`
	Lineup Lineup `toml:"first" json:"first"`
}

// Is reports whether two splits come from one plan.
func (s *Split) Is(other *Split) bool {
	return s != nil && other != nil && s.Parent == other.Parent && s.Lineup.Text() == other.Lineup.Text()
}

// A GroupMap is a wire.Map, likewise.
type GroupMap struct {
	Roots    int      `json:"roots"`
	Commands []string `json:"commands"`
	Splits   []Split  `json:"splits"`
}

// GroupMapOf is the reverse of GroupMap.Wire.
func GroupMapOf(m *wire.Map) (GroupMap, error) {
	g := GroupMap{Roots: m.Roots, Commands: m.Commands}
	for _, s := range m.Splits {
		l, err := ParseLineup(s.Lineup.Addresses)
		if err != nil {
			return g, fmt.Errorf("the replicas of group %d: %w", g.Count(), err)
		}
		g.Splits = append(g.Splits, Split{s.Parent, s.All, uint64(s.At), s.ID, collect(s.Stay, func(k wire.Key) ID { return k }), l})
	}
	return g, nil
}

// Wire returns the form that nodes work with.
func (g GroupMap) Wire() *wire.Map {
	return &wire.Map{Roots: g.Roots, Commands: g.Commands, Splits: collect(g.Splits, func(s Split) wire.GroupSplit {
		l := wire.Lineup{Number: uint16(s.Lineup.Number), Size: uint8(len(s.Lineup.Replicas)), Begun: true, Addresses: s.Lineup.Text()}
		return wire.GroupSplit{Parent: s.Parent, All: s.All, At: wire.Commit(s.At), ID: s.ID, Stay: collect(s.Stay, func(k ID) wire.Key { return k }), Lineup: l}
	})}
}

// Count returns the number of groups.
func (g GroupMap) Count() int { return g.Roots + len(g.Splits) }

// Has reports whether a plan is among the map's splits.
func (g GroupMap) Has(plan *Split) bool {
	return slices.ContainsFunc(g.Splits, func(s Split) bool { return s.Is(plan) })
}

// With returns the map after one more split.
func (g GroupMap) With(s Split) GroupMap {
	g.Splits = append(slices.Clip(g.Splits), s)
	return g
}

// Validate reports everything that is wrong with g.
func (g GroupMap) Validate() error {
	err := errors.Join(within("the number of groups", g.Count(), len(g.Splits)+1, wire.MaxGroups), checkCommands(g.Commands))
	if len(g.Splits) == 0 {
		return err
	}
	err = errors.Join(err, within("the number of prefixes of commands", len(g.Commands), 1, wire.MaxCommandPrefixes))
	for i, s := range g.Splits {
		err = errors.Join(err, within("the parent of a split", s.Parent, 0, g.Roots+i-1), s.Lineup.Validate())
	}
	if err == nil {
		_, err = wire.ReadMap(new(wire.NewCursor(g.Wire().Append(nil))))
	}
	return err
}

// GroupMap returns the splits that the file knows of. The replicas may know of more: see admin.Serving.
func (c Cluster) GroupMap() GroupMap {
	return GroupMap{c.GroupCount() - len(c.Splits), c.Commands, c.Splits}
}

// GroupMap is Cluster.GroupMap.
func (e Edge) GroupMap() GroupMap {
	return GroupMap{e.GroupCount() - len(e.Splits), e.Commands, e.Splits}
}

// Map is GroupMap, in the form that says which group owns a gateway.
func (c Cluster) Map() *wire.Map { return c.GroupMap().Wire() }

// addChild adds a split's child to the lists that the cluster's file and the edges' share.
func addChild(s Split, cluster ID, histories *[]ID, splits *[]Split, resized *Resizes) {
	if len(*histories) == 0 {
		*histories = []ID{cluster}
	}
	*resized = resized.With(Resized{Group: len(*histories), Lineup: s.Lineup.Number, Size: len(s.Lineup.Replicas), Since: s.Lineup.Since})
	*histories, *splits = append(slices.Clip(*histories), s.ID), append(slices.Clip(*splits), s)
}

// WithSplits returns c with the groups of a map that it lacks, on their first replicas.
func (c Cluster) WithSplits(g GroupMap) Cluster {
	for _, s := range g.Splits[min(len(c.Splits), len(g.Splits)):] {
		c.FirstPort, c.Commands, c.Splitting = c.BasePort(), g.Commands, nil
		c.Replicas = slices.Concat(c.Replicas, s.Lineup.Replicas)
		addChild(s, c.ID, &c.Groups, &c.Splits, &c.Resized)
	}
	return c
}

// WithSplits is Cluster.WithSplits.
func (e Edge) WithSplits(g GroupMap) Edge {
	for _, s := range g.Splits[min(len(e.Splits), len(g.Splits)):] {
		e.Commands = g.Commands
		e.Replicas = slices.Concat(e.Replicas, collect(s.Lineup.Replicas, func(r ReplicaAddresses) string { return r.Link }))
		if len(e.Former) > 0 {
			e.Former = slices.Concat(e.Former, make([]string, len(s.Lineup.Replicas)))
		}
		addChild(s, e.Cluster, &e.Groups, &e.Splits, &e.Resized)
	}
	return e
}

// A Splitting is a split whose folders have been made. No file says when it has happened: the replicas do.
type Splitting struct {
	Commands []string `toml:"commands"`
	Split
}

// A LostPlanError is a salvaged group whose split group 0 has allowed, while nothing shows whether it has happened.
type LostPlanError int

func (group LostPlanError) Error() string {
	return fmt.Sprintf("a split of group %d was under way that its salvage did not know of. Start that split's new replicas, or restart one. "+
		`If it has not happened, or they are lost too, run "harrowgate split %[1]d --call-off"`, int(group))
}

// An UnheardError is a group without a primary, for which one that was salvaged in its absence waits.
type UnheardError int

func (group UnheardError) Error() string {
	return fmt.Sprintf("group %d may know of a split that this group's salvage lacks; start or salvage that group", int(group))
}

// HasForks reports whether the file tells of any resize or split, and so may well be out of date.
func (c Cluster) HasForks() bool { return len(c.Resized) > 0 || c.Splitting != nil }

// AfterSplitting returns the cluster as it will be once the split that its file plans has happened, if there is one.
func (c Cluster) AfterSplitting() Cluster {
	if c.Splitting == nil {
		return c
	}
	g := c.GroupMap().With(c.Splitting.Split)
	g.Commands = c.Splitting.Commands
	return c.WithSplits(g)
}

// keptSplits is what an edge has heard of splits. So it needs no new node.toml after one.
type keptSplits struct {
	Cluster ID `json:"cluster"`
	GroupMap
}

func (e Edge) splitsFile() string { return filepath.Join(e.Dir, "splits.json") }

// KeepSplits saves the splits that e has, for WithKeptSplits.
func (e Edge) KeepSplits() error {
	return WriteSummed(e.splitsFile(), keptSplits{e.Cluster, e.GroupMap()})
}

// A CalledOff tells an edge that a parent's splits through a lineup are called off, but for those that its node.toml lists.
// The edge must know that as it starts: if it waited to hear it from the parent, it could have the child acknowledge writes first.
type CalledOff struct {
	Parent  int `json:"parent"`
	Through int `json:"through"`
}

// CalledOffFile is the file of an edge's folder that has those.
const CalledOffFile = "called-off.json"

type callOffs struct {
	Cluster ID          `json:"cluster"`
	Splits  []CalledOff `json:"splits"`
}

// TellOfCallOffs writes an edge's CalledOffFile.
func (c Cluster) TellOfCallOffs(place int, all []CalledOff) error {
	return WriteSummed(filepath.Join(c.EdgeDir(place), CalledOffFile), callOffs{c.ID, all})
}

// standing returns the kept splits before the first that is called off. Later ones were made on top of that.
func (e Edge) standing(kept []Split, off []CalledOff) []Split {
	for i := len(e.Splits); i < len(kept); i++ {
		s := kept[i]
		if slices.ContainsFunc(off, func(c CalledOff) bool { return s.Parent == c.Parent && s.Lineup.Number <= c.Through }) {
			return kept[:i]
		}
	}
	return kept
}

// WithKeptSplits returns e with the splits that it had heard of when it last ran. If that file is lost, it hears of them again from their parents.
func (e Edge) WithKeptSplits() Edge {
	var kept keptSplits
	if _, err := ReadSummed(e.splitsFile(), &kept); err != nil || kept.Cluster != e.Cluster || kept.Validate() != nil {
		return e
	}
	var off callOffs
	if _, err := ReadSummed(filepath.Join(e.Dir, CalledOffFile), &off); err == nil && off.Cluster == e.Cluster {
		kept.Splits = e.standing(kept.Splits, off.Splits)
	}
	return e.WithSplits(kept.GroupMap)
}
