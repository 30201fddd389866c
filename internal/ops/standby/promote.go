package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/ops/salvage"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/past"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A decision is how a promotion ends.
type decision struct {
	Replaces    bool     `json:"replaces"`
	Groups      []Graft  `json:"groups"`
	Needed      []string `json:"needed"` // see startOrder
	ParentEdges []string `json:"parent_edges,omitempty"`
	// Untold has the nodes to which no order to start has been sent.
	Untold []string `json:"untold,omitempty"`
	// Lacking has the replicas of which a start does not show that they have the seam.
	Lacking []string `json:"lacking,omitempty"`
	// Starting is set until every group has had a primary.
	Starting bool `json:"starting,omitempty"`
}

// Promote has every node that answers start as an ordinary one. It may be repeated, for
// the others or after a crash. It needs most of each group's replicas, and the data of one.
func (c *Cluster) Promote(ctx context.Context, parent config.Cluster, replace bool) (groups []salvage.Restored, err error) {
	c.askRevocations(ctx)
	c.Inspect(ctx)
	if err := cmp.Or(c.checkReleases(), c.lags().Check()); err != nil {
		return nil, err
	}
	if c.afresh = c.noneStarted(); c.afresh && c.mark.Decided != nil {
		c.mark.Decided = nil
		if err := c.mark.save(c.folder.Dir); err != nil {
			return nil, err
		}
	}
	if c.mark.Decided == nil {
		if err := c.catchUp(ctx); err != nil {
			return nil, err
		}
	}
	switch {
	case c.mark.Decided == nil:
		err = c.decide(ctx, parent, replace)
	case c.mark.Decided.Replaces != replace:
		err = errors.New("this standby has already been promoted the other way, and that cannot change")
	default:
		if err = errors.Join(c.noteLacking(c.mark.Decided.Untold), c.checkFormats()); err == nil {
			err = c.regraftLost(ctx, parent)
		}
		err = cmp.Or(err, c.checkSeams())
	}
	if err != nil {
		return nil, err
	}
	if err := c.start(ctx); err != nil {
		return nil, err
	}
	for _, g := range c.mark.Decided.Groups {
		groups = append(groups, g.restored())
	}
	return groups, nil
}

// catchUp has the replicas that wait take all that the backup and the extracts have, and hold still.
func (c *Cluster) catchUp(ctx context.Context) error {
	c.hold(ctx)
	if carried, err := c.carryExtracts(ctx); err != nil && ctx.Err() == nil {
		return err
	} else if carried {
		c.hold(ctx)
	}
	if ctx.Err() != nil {
		return errors.New("nothing was promoted: the replicas have not finished reading the backup; they go on with that, so run this again")
	}
	return nil
}

// lags compares this machine's clock with those of the replicas that wait, by their last answers.
func (c *Cluster) lags() (lags salvage.Lags) {
	for _, n := range c.Nodes {
		if n.isReplica && !n.Date.IsZero() {
			lags = append(lags, n.lag)
		}
	}
	return lags
}

// noneStarted reports whether the last answers prove that no node has started. An earlier promotion then
// binds nobody, and is done again: its seam would leave out all that the old cluster has written since.
func (c *Cluster) noneStarted() bool {
	var absent, foreign bool
	for _, n := range c.Nodes {
		told := c.mark.Decided != nil && !slices.Contains(c.mark.Decided.Untold, n.Name)
		if n.Promoted || told && !waiting(n) {
			return false
		}
		absent = absent || !waiting(n)
		foreign = foreign || c.isForeign(n)
	}
	return !absent || !foreign // another copy of the folder may have started an absent node
}

// isForeign reports whether a replica has a seam that another copy of the folder has ordered.
func (c *Cluster) isForeign(n *Node) bool {
	return n.Grafted != nil && (n.Grafted.Attempt == "" || n.Grafted.Attempt != c.mark.Attempt)
}

// Finish notes that every group has had a primary. No later run may start one without an absent replica, which may by then have been replaced and have voted.
func (c *Cluster) Finish() error {
	c.mark.Decided.Untold, c.mark.Decided.Starting = nil, false
	return c.mark.save(c.folder.Dir)
}

// hold has the replicas read the rest of the backup, and stay there. It waits until each group's
// furthest has read it all, or else for as long as that one gains, or any reads without having failed.
func (c *Cluster) hold(ctx context.Context) {
	if c.afresh && c.Unfinished() != nil { // a replica then loads its state again, which takes time
		askAll(ctx, orderTimeout, those(c.Nodes, waiting), pathStanding, func(*Node) any { return inquiry{Hold: true, Withdraw: true} })
	}
	stuck := map[*Node]bool{}
	for gaining := true; gaining; {
		before := map[*Node]vsr.Op{}
		for _, n := range c.Nodes {
			before[n] = n.Head.Op
		}
		askAll(ctx, holdTimeout, those(c.Nodes, waiting), pathStanding, func(*Node) any { return inquiry{Hold: true} })
		gaining, c.Troubles = false, nil
		for group := range c.folder.GroupCount() {
			var reading bool
			for _, n := range those(c.replicasOf(group), waiting) {
				stuck[n] = n.Head.Op <= before[n] && (stuck[n] || !n.Reading && n.Trouble != "")
				reading = reading || n.Reading && !stuck[n]
			}
			if n, err := c.furthest(group); err != nil {
				gaining = gaining || reading
			} else if n.Trouble != "" || n.Reading {
				gaining = gaining || reading || n.Head.Op > before[n]
				c.Troubles = append(c.Troubles, fmt.Errorf("the backup may have more of group %d, whose replicas could read no further: %q", group, n.Trouble))
			} else if n.Grafted != nil {
				c.Troubles = append(c.Troubles, fmt.Errorf("the backup may have more of group %d, whose replicas stopped following at an earlier promotion", group))
			}
		}
	}
}

// decide has the replicas add the seam, and saves the outcome.
func (c *Cluster) decide(ctx context.Context, parent config.Cluster, replace bool) error {
	if err := cmp.Or(c.checkFormats(), c.checkBackupIsRead(), c.Lacking()); err != nil {
		return fmt.Errorf("nothing was promoted: %w", err)
	}
	if err := c.CheckAuthority(parent); err != nil && !c.OlderAuthority {
		return fmt.Errorf("nothing was promoted: %w", err)
	}
	leaders, facts := make([]*Node, c.folder.GroupCount()), make([]backup.Facts, c.folder.GroupCount())
	for group := range leaders {
		var err error
		if leaders[group], err = c.furthest(group); err == nil {
			facts[group].Names, err = past.ParseNames(leaders[group].Names)
		}
		if err != nil {
			return fmt.Errorf("nothing was promoted: %w", err)
		}
	}
	for group, leader := range leaders {
		if leader.Unarchived != "" {
			c.Warn(fmt.Errorf("group %d is promoted, although its replica says: %s", group, leader.Unarchived))
		}
	}
	promotion, err := c.begin(ctx, parent, facts, replace)
	if err != nil {
		return err
	}
	d := decision{Replaces: replace, Starting: true}
	if d.ParentEdges, err = folders.ParentEdges(c.folder); err != nil {
		return err
	}
	for group, leader := range leaders {
		graft, err := c.graft(ctx, promotion, group, leader)
		if err != nil {
			return err
		}
		d.Groups = append(d.Groups, graft)
	}
	for _, n := range c.Nodes {
		d.Untold = append(d.Untold, n.Name)
	}
	return c.record(promotion, &d)
}

// record notes a decision's seams wherever later salvages look, and then saves it.
func (c *Cluster) record(promotion salvage.Promotion, d *decision) error {
	var groups []salvage.Restored
	for _, graft := range d.Groups {
		groups = append(groups, graft.restored())
	}
	if err := salvage.OweHolds(c.folder, groups...); err != nil {
		return err
	}
	promotion.Record(groups, c.Leave)
	for group := range groups {
		d.Groups[group].Restored = groups[group]
	}
	c.mark.Decided = d
	return c.mark.save(c.folder.Dir)
}

// begin notes that a promotion has begun, and then brings the folder up to date with the old cluster's.
func (c *Cluster) begin(ctx context.Context, parent config.Cluster, facts []backup.Facts, replace bool) (salvage.Promotion, error) {
	own := filepath.Join(c.folder.Dir, ownFolder)
	if c.mark.Attempt == "" && c.mark.Register != nil && *c.mark.Register != registry.Of(c.folder).RegisterSize() {
		if err := folders.CopyTo(c.folder, own); err != nil {
			return salvage.Promotion{}, err
		}
	}
	c.mark.Attempt = cmp.Or(c.mark.Attempt, fmt.Sprintf("%016x", rand.Uint64()))
	if err := c.mark.save(c.folder.Dir); err != nil {
		return salvage.Promotion{}, err
	}
	promotion, err := salvage.Promote(ctx, parent, c.folder, facts, c.Seen(), replace)
	if before, absent := config.LoadCluster(own); err == nil && absent == nil {
		err = promotion.Inherit(before)
	}
	if err != nil {
		return promotion, err
	}
	var others []config.Cluster
	for _, dir := range []string{c.mark.Origin, c.ParentCopy()} {
		if other, lost := c.loadParent(dir); lost == nil && other.Dir != parent.Dir {
			others = append(others, other)
		}
	}
	if err := promotion.Join(others); err != nil {
		c.Troubles = append(c.Troubles, fmt.Errorf("another copy of the old folder may have credentials or revocations that the new cluster lacks: %w", err))
	}
	for _, name := range registry.Of(c.folder).LacksFactoriesOf(registry.OfEach(append(others, parent))) {
		c.Troubles = append(c.Troubles, fmt.Errorf(`the factory %q is not trusted, since a copy of the old folder lacks it; "enrol --trust" adds it`, name))
	}
	if end, _ := c.lackingEnd(c.folder); end != nil {
		c.Troubles = append(c.Troubles, fmt.Errorf("the new folder lacks credentials such as %q, from %q; they work, but are not listed or renewed", end.Name, end.Folder))
	}
	return promotion, nil
}

// furthest returns the replica of a group whose log the others are to have: one with a seam on which a node may have started, or else the longest.
func (c *Cluster) furthest(group int) (best *Node, _ error) {
	replicas := c.replicasOf(group)
	for _, n := range replicas {
		switch {
		case n.Promoted:
			return nil, fmt.Errorf("%s has been promoted from another copy of this folder; go on from that one", n.Name)
		case n.Outgrown:
			return nil, errors.New(`the old cluster has been resized or split too often since this standby was made; use "harrowgate restore"`)
		case (n.Ready || n.Grafted != nil) && (best == nil || c.isBetter(n, best)):
			best = n
		}
	}
	if answering := len(those(replicas, waiting)); answering <= len(replicas)/2 {
		return nil, fmt.Errorf(`only %d of the %d replicas of group %d answer; see "harrowgate standby status". `+
			`Most must, and one with its data is enough: give the lost ones empty folders with "harrowgate replace N", and start those`, answering, len(replicas), group)
	} else if best == nil {
		return nil, fmt.Errorf(`no replica of group %d has a whole copy yet; see "harrowgate standby status"`, group)
	}
	return best, nil
}

func (c *Cluster) isBetter(n, than *Node) bool {
	if !c.afresh && (n.Grafted != nil || than.Grafted != nil) {
		return than.Grafted == nil
	}
	return n.copied() > than.copied() || n.copied() == than.copied() && than.Grafted != nil
}

// copied returns the last commit number that a replica has of the old cluster's.
func (n *Node) copied() wire.Commit {
	if n.Grafted != nil {
		return wire.Commit(n.Grafted.Last)
	}
	return n.Head.Last
}

// graft has a group's replicas add a seam after the leader's log, and returns it.
func (c *Cluster) graft(ctx context.Context, promotion salvage.Promotion, group int, leader *Node) (Graft, error) {
	replicas := those(c.replicasOf(group), waiting)
	seam, found, err := promotion.Seam(group, leader.Told, c.lags())
	if err != nil {
		return Graft{}, err
	}
	if leader.Grafted == nil {
		level(ctx, leader, replicas, c.majority(group))
		order := graftOrder{leader.Head, seam, rand.Uint64(), c.mark.Attempt, folders.Members(c.folder)}
		askAll(ctx, orderTimeout, replicas, pathGraft, func(*Node) any { return order })
	}
	done := those(replicas, func(n *Node) bool { return n.Grafted != nil })
	if len(done) == 0 {
		for _, n := range replicas {
			err = errors.Join(err, fmt.Errorf("%s: %s", n.Name, n.Error))
		}
		return Graft{}, fmt.Errorf("no node was started, so this may be run again:\n%w", err)
	}
	graft := *slices.MinFunc(done, func(a, b *Node) int { return a.Grafted.damage() - b.Grafted.damage() }).Grafted
	graft.Unheld, graft.Unread = found.Unheld, found.Unread
	c.survey(ctx, those(replicas, failed)) // one that refused the seam still waits
	return graft, nil
}

// damage ranks the logs that have a seam, of which only one is kept.
func (g *Graft) damage() int {
	if g.Holes == nil {
		return 0
	}
	return 1 + len(g.Holes.Lost)
}
