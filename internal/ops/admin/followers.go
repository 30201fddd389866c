package admin

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/replica/broker"
)

// Followers tells the cluster what the gateways in a piece of the authority's register
// were issued to follow, so that it holds those records for them.
type Followers struct {
	From     uint64                `json:"from"` // the size of the register before the piece
	To       registry.RegisterMark `json:"to"`
	Gateways []Follower            `json:"gateways"`
}

// A Follower is one certificate of a gateway.
type Follower struct {
	Name   string   `json:"name"`
	Issued uint64   `json:"issued"` // Unix nanoseconds
	Follow []string `json:"follow"`
}

// Validate reports a name or prefixes that no certificate could have.
func (f Follower) Validate() error {
	return pki.Identity{Name: f.Name, Role: pki.RoleGateway, Follow: f.Follow}.Validate()
}

func (f *Followers) validate() error {
	for _, g := range f.Gateways {
		if err := g.Validate(); err != nil {
			return err
		}
	}
	return nil
}

// ErrNoPrimary is why a cluster cannot be told of followers yet.
var ErrNoPrimary = errors.New("it has no primary that answers")

// UnsureRegister says that a group's list of gateways may be incomplete, because
// version 0.4.0 found the group to be restored. It stays until format 5.
var UnsureRegister = registry.RegisterMark(broker.Unsure)

// AwaitedRegister says that a group has been upgraded from version 0.2.0 or 0.3.0, and
// releases no read record until it has been told of a whole register.
var AwaitedRegister = registry.RegisterMark(broker.Awaited)

// TellFollowers commits what a primary with this status lacks of a folder's register.
func TellFollowers(cluster config.Cluster, primary *Status, commit func(Change) error) error {
	var end registry.RegisterMark
	err := registry.Of(cluster).Followers(primary.Register, func(from uint64, to registry.RegisterMark, grants []registry.Grant) error {
		piece := &Followers{From: from, To: to}
		if primary.Register == UnsureRegister || primary.Register == AwaitedRegister {
			piece.From = noRegister
		}
		for _, g := range grants {
			piece.Gateways = append(piece.Gateways, Follower{g.Name, g.Issued, g.Follow})
		}
		end = to
		return commit(Change{Followers: piece})
	})
	if err != nil || primary.Register != AwaitedRegister {
		return err
	}
	return commit(Change{Followers: &Followers{To: end}})
}

// TellFollowers brings the cluster up to date with a folder's register. It does not
// wait for a cluster that has no primary.
func (c *Client) TellFollowers(ctx context.Context, cluster config.Cluster) error {
	primary, err := c.primaryNow(ctx)
	if err != nil {
		return err
	}
	return TellFollowers(cluster, primary, func(change Change) error { return c.commitPiece(ctx, change) })
}

// primaryNow is Primary that waits only as long as Glance does.
func (c *Client) primaryNow(ctx context.Context) (*Status, error) {
	overview := c.Glance(ctx)
	if overview.Primary == nil {
		return nil, ErrNoPrimary
	}
	return &overview.Replicas[*overview.Primary].Status, nil
}

func (c *Client) commitPiece(ctx context.Context, change Change) error {
	ctx, cancel := context.WithTimeout(ctx, 2*workTimeout)
	defer cancel()
	_, err := c.Commit(ctx, change)
	return err
}

// noRegister is the From of a piece that leaves the cluster's mark where it is.
const noRegister = math.MaxUint64

// NoChange returns a change that does nothing.
func NoChange() Change { return Change{Followers: &Followers{From: noRegister}} }

// holdBytes is about the most names and prefixes in one change of Hold.
const holdBytes = 64 << 10

// CanHold waits so long for a primary, and reports why it could not be told of followers.
func (c *Client) CanHold(ctx context.Context, wait time.Duration) error {
	finding, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	_, err := c.Primary(finding)
	return err
}

// Hold tells the cluster of followers that are not in the register yet.
func (c *Client) Hold(ctx context.Context, followers []Follower) (err error) {
	for err == nil && len(followers) > 0 {
		count := 0
		for size := 0; count < len(followers) && size < holdBytes; count++ {
			size += len(fmt.Sprint(followers[count]))
		}
		err = c.commitPiece(ctx, Change{Followers: &Followers{From: noRegister, Gateways: followers[:count]}})
		followers = followers[count:]
	}
	return err
}
