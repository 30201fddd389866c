package salvage

import (
	"errors"
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// This file has a successor hold records for readers that are newer than its survivor.

// A Name is a consumer's named position, which every group of a cluster must have.
type Name struct {
	Name, Prefix, Owner string
	Shares              uint16 // 0 if it is not divided
}

// appendOpen appends the command that makes it at the oldest record, in a log that has reached a commit number.
func (n Name) appendOpen(dst []byte, reached wire.Commit) []byte {
	open := wire.Position{Op: wire.PositionOpen, Name: []byte(n.Name), Prefix: []byte(n.Prefix), Made: wire.MadeWhenever}
	if n.Shares != 0 {
		open.Claim = wire.Claim{Share: wire.Share{Count: n.Shares}, Holder: wire.Nobody}
	}
	body := wire.Frame(open.Append(nil)).Body()
	return (&wire.Command{Kind: wire.KindPosition, Heard: reached, Key: wire.KeyOf(n.Owner), Name: []byte(n.Owner), Body: body}).Append(dst)
}

// lacking returns the names that a state does not have. To open one that it has would fence its worker.
func lacking(state *broker.Broker, names []Name) []Name {
	has := map[string]bool{}
	for _, c := range state.Consumers()() {
		has[c.Name] = has[c.Name] || !c.Gateway
	}
	return slices.DeleteFunc(slices.Clone(names), func(n Name) bool { return has[n.Name] })
}

// followers puts in a seam those of a folder's register, and of the folders that earlier salvages
// made from it, whose credentials the successor accepts too. It reports what it could not read.
func followers(old config.Cluster, seam *Seam) (unheld, unread []string, err error) {
	for _, earlier := range seam.Earlier {
		if earlier.Folder == "" {
			continue
		}
		if err := followersOfEarlier(old, earlier.Folder, seam); err != nil {
			unread = append(unread, earlier.Folder)
		}
	}
	err = old.Followers(config.RegisterMark{}, seam.follow)
	if damaged, ok := errors.AsType[*config.DamagedFollowersError](err); ok {
		return damaged.Names, unread, nil
	}
	return nil, unread, err
}

func followersOfEarlier(old config.Cluster, folder string, seam *Seam) error {
	c, err := config.LoadCluster(folder)
	if err != nil {
		return err
	}
	if c.AuthorityID() != old.AuthorityID() {
		return fmt.Errorf("%s has another authority", folder)
	}
	return c.Followers(config.RegisterMark{}, func(_ uint64, _ config.RegisterMark, grants []config.Grant) error {
		return seam.follow(0, config.RegisterMark{}, grants) // its marks are of no use with the successor's register
	})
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
