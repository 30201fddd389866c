package standby

import (
	"context"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/salvage"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/past"
)

// A group can lose its seam after some node has started: the replicas that had it have died, or another operator's run has taken it off.
// If most of its replicas still wait, the group has never served, and so they may get another seam.
// Any absent one may have started on the first. So every replica refuses that one's certificate from before its own start.

// regraftLost does that for each such group.
func (c *Cluster) regraftLost(ctx context.Context, parent config.Cluster) error {
	for group := range c.mark.Decided.Groups {
		if !c.hasSeam(group) && c.mayRegraft(group) {
			if err := c.regraft(ctx, parent, group); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Cluster) mayRegraft(group int) bool {
	replicas := c.replicasOf(group)
	waiters, absent := those(replicas, waiting), those(replicas, failed)
	if !c.mark.Decided.Starting || len(waiters) < c.majority(group) || len(waiters)+len(absent) < len(replicas) {
		return false
	}
	// Another folder's run may be starting the absent ones. A replica of 0.7.0 would not refuse them.
	return len(absent) == 0 || !slices.ContainsFunc(waiters, func(n *Node) bool { return c.isForeign(n) || n.Newest < wire.Format8 })
}

func (c *Cluster) regraft(ctx context.Context, parent config.Cluster, group int) error {
	replicas := c.replicasOf(group)
	askAll(ctx, orderTimeout, those(replicas, waiting), pathStanding, func(*Node) any { return inquiry{Hold: true, Withdraw: true} })
	if err := c.catchUp(ctx); err != nil {
		return err
	}
	leader, err := c.furthest(group)
	if err != nil {
		return err
	}
	facts := make([]backup.Facts, c.folder.GroupCount())
	if facts[group].Names, err = past.ParseNames(leader.Names); err != nil {
		return err
	}
	promotion, err := salvage.ResumePromotion(ctx, parent, c.folder, facts, c.Seen(), c.mark.Decided.Replaces)
	if err != nil {
		return err
	}
	graft, err := c.graft(ctx, promotion, group, leader)
	if err != nil {
		return err
	}
	d := c.mark.Decided
	for _, n := range those(replicas, func(n *Node) bool { return !waiting(n) }) {
		c.shutOut(n)
	}
	isOwn := func(name string) bool {
		return slices.ContainsFunc(replicas, func(n *Node) bool { return n.Name == name })
	}
	d.Needed, d.Lacking, d.Untold = slices.DeleteFunc(d.Needed, isOwn), slices.DeleteFunc(d.Lacking, isOwn), slices.DeleteFunc(d.Untold, isOwn)
	for _, n := range replicas {
		d.Untold = append(d.Untold, n.Name)
	}
	d.Groups[group] = graft
	return c.record(promotion, d)
}

// shutOut revokes all the certificates that a replica may have been started with.
func (c *Cluster) shutOut(n *Node) {
	before := uint64(time.Now().UnixNano())
	if last, err := pki.Load(c.folder.CredentialPath(n.Name)); err == nil {
		before = max(before, last.Issued+1)
	}
	if c.mark.ShutOut == nil {
		c.mark.ShutOut = config.ShutOut{}
	}
	c.mark.ShutOut[n.Name] = before
	c.Warn(fmt.Errorf(`%s does not answer, and may have started on a log that no other replica has. Its group goes on without it, and may lack its last writes. `+
		`If it returns and is refused, get those with "harrowgate export", and then run "harrowgate replace"`, n.Name))
}
