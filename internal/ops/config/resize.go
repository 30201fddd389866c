package config

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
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

// FreeAddresses returns, for each host, the first ports that no replica or spare of this folder has there, in any lineup.
func (c Cluster) FreeAddresses(hosts []string) (free []ReplicaAddresses) {
	earlier, _ := c.EarlierPeers().Read() // without it, a retired replica's ports may be used again
	for _, host := range hosts {
		used := slices.Concat(c.Replicas, c.OtherReplicas(), c.Spares, free)
		for _, former := range c.Former {
			used = append(used, former)
		}
		for _, peer := range earlier {
			used = append(used, ReplicaAddresses{Peer: peer})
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

// EarlierPeers has the peer addresses of the replicas that resizes have replaced. A retired replica holds its ports whenever its machine starts it.
func (c Cluster) EarlierPeers() Notes { return Notes(filepath.Join(c.Dir, "earlier-peers.txt")) }

// OtherReplicas lists those of every group's other lineup, which may be running.
func (c Cluster) OtherReplicas() (others []ReplicaAddresses) {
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

// retiredFile lies in the folder of a replica whose lineup another has replaced, and describes that one.
// It outlasts the data folder, since an empty disk votes in a cold start, and could help old ones to start again without the fork.
const retiredFile = "retired.json"

// A retirement is what retiredFile holds.
type retirement struct {
	Lineup
	History ID `json:"history"` // zero if version 0.7.0 or an earlier one wrote it
}

// Retire marks the replica's folder, durably.
func (r Replica) Retire(successor Lineup) error {
	return WriteSummed(filepath.Join(r.Dir, retiredFile), retirement{successor, r.History()})
}

// Successor returns the lineup for which the replica has retired, or nil. It sets aside the mark of another group or history.
func (r Replica) Successor() (*Lineup, error) {
	var kept retirement
	file := filepath.Join(r.Dir, retiredFile)
	_, err := ReadSummed(file, &kept)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err = cmp.Or(err, kept.Validate()); err != nil {
		return nil, fmt.Errorf("this replica has retired, and %s is damaged: %w", file, err)
	}
	own := kept.History == r.History() || kept.History == ID{} && !WrittenBefore(file, r.Made.At)
	if !own || r.Credential != nil && kept.Number <= r.Credential.Lineup {
		return nil, SetAside(file, Foreign)
	}
	return &kept.Lineup, nil
}
