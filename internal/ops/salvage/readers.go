package salvage

import (
	"context"
	"errors"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/auditing"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// This file has a successor hold records for readers that are newer than its survivor.

// namesOf returns the names that a state has, but for those of gateways.
func namesOf(state *broker.Broker) (names []broker.Name) {
	made, _ := state.Names()
	for _, n := range made {
		names = append(names, n.Pooled())
	}
	return names
}

// followers puts in a seam those of a folder's register after a mark, and of its earlier successors'. It reports what it could not read.
func followers(old config.Cluster, earlier []config.Cluster, told registry.RegisterMark, seam *Seam) (unheld, unread []string, err error) {
	for _, c := range earlier {
		err := registry.Of(c).Followers(registry.RegisterMark{}, func(_ uint64, _ registry.RegisterMark, grants []registry.Grant) error {
			return seam.follow(0, registry.RegisterMark{}, grants) // its marks are of no use with the successor's register
		})
		if err != nil {
			unread = append(unread, c.Dir)
		}
	}
	err = registry.Of(old).Followers(told, seam.follow)
	if damaged, ok := errors.AsType[*registry.DamagedFollowersError](err); ok {
		return damaged.Names, unread, nil
	}
	return nil, unread, err
}

// follow adds the command that tells of a piece of a register.
func (s *Seam) follow(from uint64, to registry.RegisterMark, grants []registry.Grant) error {
	followers := make([]broker.Follower, len(grants))
	for i, g := range grants {
		followers[i] = broker.Follower{Name: g.Name, Issued: g.Issued, Prefixes: g.Follow}
	}
	s.Follow = append(s.Follow, broker.AppendFollow(nil, from, broker.RegisterMark(to), followers))
	return nil
}

// laterFollowers returns the commands that tell of followers in the part of a backup which a restore leaves out, after an entry of a chain.
// It reads that part only if the old folder's register lacks credentials, and passes over what is damaged.
func (s source) laterFollowers(ctx context.Context, from *backup.Archive, chain *catalog.Chain, after vsr.Op) (commands [][]byte, _ error) {
	if lacking, err := auditing.LackingEnds(s.old, admin.Directory{Facts: s.rememberedFacts()}.RegisterEnds()); err == nil && len(lacking) == 0 {
		return nil, nil
	}
	all, err := from.Catalog(ctx)
	if err != nil {
		return nil, err
	}
	for _, later := range all.Of(chain.Group) {
		first := later.First
		if later.Number == chain.Number {
			first = max(first, after+1)
		}
		if later.Number < chain.Number || first > later.Head {
			continue
		}
		for entries, err := range from.Entries(ctx, later, first) {
			if err != nil && !backup.IsDamage(err) {
				return nil, err
			}
			for _, e := range entries {
				if e.Kind == vsr.KindBatch {
					commands = append(commands, broker.FollowsIn(e.Body())...)
				}
			}
		}
	}
	return commands, nil
}
