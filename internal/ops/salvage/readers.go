package salvage

import (
	"errors"
	"path/filepath"
	"slices"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/directory"
	"corvale.example/harrowgate/internal/replica/past"
)

// This file has a successor hold records for readers that are newer than its survivor.

// remembered returns the newest names that these folders of replicas have. A file that cannot be read is reported.
func remembered(dirs []string) (newest past.Names, unreadable []Unreadable) {
	for _, dir := range dirs {
		names, err := past.ReadNames(dir)
		if err != nil {
			unreadable = append(unreadable, Unreadable{File: filepath.Join(dir, past.NamesFile)})
		} else if names.Commit > newest.Commit {
			newest = names
		}
	}
	return newest, unreadable
}

// rememberedFacts returns the directory as the group's replicas last saved it beside their data.
// A rehearsal's limits are not wanted, so an earlier successor counts only if it replaced its parent.
func (s source) rememberedFacts() (d directory.Directory) {
	s.earlier = slices.DeleteFunc(slices.Clone(s.earlier), func(c config.Cluster) bool {
		replaced, _ := c.Replaces()
		return !slices.Contains(replaced, [16]byte(s.old.ID))
	})
	for _, dir := range s.replicaFolders() {
		names, _ := past.ReadNames(dir) // remembered reports a file that cannot be read
		d, _ = d.With(names.Facts...)   // it takes none of a file that is not sound
	}
	for _, facts := range s.backedUp {
		d, _ = d.With(facts.Names.Facts...)
	}
	return d
}

// namesOf returns the names that a state has, but for those of gateways.
func namesOf(state *broker.Broker) (names []broker.Name) {
	made, _ := state.Names(broker.MaxConsumers)
	for _, n := range made {
		names = append(names, n.Name)
	}
	return names
}

// followers puts in a seam those of a folder's register after a mark, and of its earlier successors'. It reports what it could not read.
func followers(old config.Cluster, earlier []config.Cluster, told config.RegisterMark, seam *Seam) (unheld, unread []string, err error) {
	for _, c := range earlier {
		err := c.Followers(config.RegisterMark{}, func(_ uint64, _ config.RegisterMark, grants []config.Grant) error {
			return seam.follow(0, config.RegisterMark{}, grants) // its marks are of no use with the successor's register
		})
		if err != nil {
			unread = append(unread, c.Dir)
		}
	}
	err = old.Followers(told, seam.follow)
	if damaged, ok := errors.AsType[*config.DamagedFollowersError](err); ok {
		return damaged.Names, unread, nil
	}
	return nil, unread, err
}

// follow adds the command that tells of a piece of a register.
func (s *Seam) follow(from uint64, to config.RegisterMark, grants []config.Grant) error {
	followers := make([]broker.Follower, len(grants))
	for i, g := range grants {
		followers[i] = broker.Follower{Name: g.Name, Issued: g.Issued, Prefixes: g.Follow}
	}
	s.Follow = append(s.Follow, broker.AppendFollow(nil, from, broker.RegisterMark(to), followers))
	return nil
}
