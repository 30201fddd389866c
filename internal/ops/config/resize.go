package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Forked is the part of a node.toml that tells a replica of a new lineup where its log comes from.
type Forked struct {
	Since    uint64   `toml:"since"`                // see [Lineup]
	Group    *int     `toml:"from_group,omitempty"` // if it is splitting from another
	Parent   int      `toml:"from_lineup"`
	Peers    []string `toml:"from,multiline"`
	CopyRate Size     `toml:"copy_rate"`
	Edges    []string `toml:"edges,multiline,omitempty"` // where 0.5.0 listed them: see Replica.EdgesToTell
}

func (f *Forked) validate() error {
	if f == nil {
		return nil
	}
	return errors.Join(checkReplicaCount(len(f.Peers)), checkDial("from", f.Peers), within("copy_rate", f.CopyRate, MiB, 1<<50))
}

// CheckHosts refuses hosts for a group that break the rules of a layout.
func (c Cluster) CheckHosts(hosts []string) error {
	atSite := map[string]int{}
	for i, host := range hosts {
		site := c.Sites.Of(host)
		switch atSite[site]++; {
		case CheckHost(host) != nil:
			return CheckHost(host)
		case slices.ContainsFunc(hosts[:i], func(other string) bool { return sameMachine(host, other) }):
			return fmt.Errorf("host %s is given twice, and its loss would then cost the group two replicas", host)
		case len(c.Sites) == 0:
		case site == "":
			return fmt.Errorf("no site has the host %s: add it to [sites] in %s", host, ClusterFile)
		case atSite[site] > len(hosts)/2:
			return fmt.Errorf("site %s would have %d of the group's %d replicas, and its loss would stop the group", site, atSite[site], len(hosts))
		}
	}
	return nil
}

// FreeAddresses returns, for each host, the first ports that no replica of this folder has there, in any lineup.
func (c Cluster) FreeAddresses(hosts []string) (free []ReplicaAddresses) {
	for _, host := range hosts {
		used := slices.Concat(c.Replicas, c.otherReplicas(), free)
		for _, former := range c.Former {
			used = append(used, former)
		}
		next := replicaAt(host, c.BasePort(), 0)
		taken := func(r ReplicaAddresses) bool {
			return machine(Host(r.Peer)) == machine(host) && portOf(r.Peer) == portOf(next.Peer)
		}
		for nth := 1; slices.ContainsFunc(used, taken); nth++ {
			next = replicaAt(host, c.BasePort(), nth)
		}
		free = append(free, next)
	}
	return free
}

// otherReplicas lists those of every group's other lineup, which may be running.
func (c Cluster) otherReplicas() (others []ReplicaAddresses) {
	for _, r := range c.Resized {
		if r.Other != nil {
			others = append(others, r.Other.Replicas...)
		}
	}
	if c.Splitting != nil {
		others = append(others, c.Splitting.Lineup.Replicas...)
	}
	return others
}

// SameHosts reports whether two lists name the same hosts in the same order.
func SameHosts(a, b []string) bool { return slices.EqualFunc(a, b, strings.EqualFold) }

// PlanLineup makes the folders of a group's next lineup, and returns the cluster as it will be.
// The new replicas get the settings of those that are running. It records the plan in cluster.toml last.
func (c Cluster) PlanLineup(group int, l Lineup, rate Size, running Running) (Cluster, error) {
	next := c.WithLineup(group, l)
	if err := c.makeForkedFolders(group, next, group, c.forkOf(group, l, rate), running); err != nil {
		return c, err
	}
	return next, next.SaveGroups()
}

func (c Cluster) forkOf(parent int, l Lineup, rate Size) Forked {
	return Forked{Since: l.Since, Parent: c.Lineup(parent).Number, Peers: c.peerAddresses(parent), CopyRate: rate}
}

// makeForkedFolders makes those of a group of the next cluster, whose replicas copy the log of one of c's.
func (c Cluster) makeForkedFolders(parent int, next Cluster, group int, forked Forked, running Running) error {
	authority, err := c.Authority()
	if err != nil {
		return err
	}
	var old Replica
	_ = load(filepath.Join(c.ReplicaDir(c.Place(parent, 0)), NodeFile), &old) // it may have been taken to its host
	for place := next.Place(group, 0); place < next.Place(group+1, 0); place++ {
		folder := next.replica(place)
		folder.FailureTimeout, folder.TableMemory = old.FailureTimeout, old.TableMemory
		folder.Forked = &forked
		if _, err := next.Renew(authority, next.ReplicaName(place)); err != nil {
			return err
		}
		if err := errors.Join(next.emptyData(place), c.listEdgesIn(folder.Dir), folder.Save()); err != nil {
			return err
		}
		if _, err := next.FitReplacement(place, running.Budget(), running); err != nil {
			return err
		}
	}
	return nil
}

// ForgetPlan takes a lineup that will never serve out of the folder's files.
func (c *Cluster) ForgetPlan(group int) error {
	next := *c
	next.Resized = c.Resized.withoutOther(group)
	if err := errors.Join(next.spreadAddresses(), next.Save()); err != nil {
		return err
	}
	*c = next
	return nil
}

// retiredFile lies in the folder of a replica whose lineup another has replaced, and describes that one.
// It outlasts the data folder, since an empty disk votes in a cold start, and could help old ones to start again without the fork.
const retiredFile = "retired.json"

// Retire marks the replica's folder, durably.
func (r Replica) Retire(successor Lineup) error {
	return WritePrivate(filepath.Join(r.Dir, retiredFile), []byte(successor.Text()))
}

// Successor returns the lineup for which the replica has retired, or nil.
func (r Replica) Successor() (*Lineup, error) {
	file := filepath.Join(r.Dir, retiredFile)
	text, err := os.ReadFile(file)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	l, err := ParseLineup(string(text))
	if err != nil {
		return nil, fmt.Errorf("this replica has retired, and %s is damaged: %w", file, err)
	}
	return &l, nil
}
