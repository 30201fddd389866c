package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/proto/pki"
)

// start carries out the decision. A replica that starts without the seam gives up its copy, and most of a group must have one at all times.
// So those with the seam start first. If they are too few, only as many follow as make a majority, and the rest are reserves.
func (c *Cluster) start(ctx context.Context) error {
	var holders []*Node
	for group, g := range c.mark.Decided.Groups {
		holders = append(holders, those(c.replicasOf(group), g.isIn)...)
	}
	if err := c.prepareOrders(); err != nil {
		return err
	}
	untold := c.mark.Decided.Untold
	if err := c.tell(ctx, holders, true); err != nil {
		return err
	}
	// Only a replica that this order has started answers with its seam.
	untold = slices.DeleteFunc(slices.Clone(untold), func(name string) bool {
		return slices.ContainsFunc(holders, func(n *Node) bool { return n.Name == name && (n.Grafted != nil || failed(n)) })
	})
	if err := errors.Join(c.noteLacking(untold), c.checkSeams()); err != nil {
		return err
	}
	rest := those(c.Nodes, func(n *Node) bool { return !n.isReplica && waiting(n) })
	for group := range c.mark.Decided.Groups {
		rest = append(rest, c.chooseFollowers(group)...)
	}
	return c.tell(ctx, rest, false)
}

func (g Graft) isIn(n *Node) bool { return n.Grafted != nil && n.Grafted.SeamHead == g.SeamHead }

// noteLacking saves which replicas wait without the seam, or have started though they are among those that this folder has not told to.
func (c *Cluster) noteLacking(untold []string) error {
	d := c.mark.Decided
	var lacking []string
	for group, g := range d.Groups {
		for _, n := range c.replicasOf(group) {
			if n.Error == errWithdrawn.Error() {
				n.Error = ""
			}
			if !g.isIn(n) && (waiting(n) || n.Promoted && slices.Contains(untold, n.Name) || slices.Contains(d.Lacking, n.Name)) {
				lacking = append(lacking, n.Name)
			}
		}
	}
	if slices.Equal(lacking, d.Lacking) {
		return nil
	}
	d.Lacking = lacking
	return c.mark.save(c.folder.Dir)
}

// startedHolders counts a group's replicas that answer, and have started with the seam.
func (c *Cluster) startedHolders(group int) int {
	return len(those(c.replicasOf(group), func(n *Node) bool {
		return n.Promoted && !c.isNeeded(n) && !slices.Contains(c.mark.Decided.Lacking, n.Name)
	}))
}

func (c *Cluster) isNeeded(n *Node) bool { return slices.Contains(c.mark.Decided.Needed, n.Name) }

// hasSeam reports whether a group has a replica that is started, or can be, with the seam that was decided on.
func (c *Cluster) hasSeam(group int) bool {
	d, replicas := c.mark.Decided, c.replicasOf(group)
	mayHaveCopied := func(n *Node) bool { return n.Promoted && (c.isNeeded(n) || !d.Starting) }
	return c.startedHolders(group) > 0 || slices.ContainsFunc(replicas, d.Groups[group].isIn) || slices.ContainsFunc(replicas, mayHaveCopied)
}

// checkSeams fails unless each group has one.
func (c *Cluster) checkSeams() error {
	for group := range c.mark.Decided.Groups {
		if c.hasSeam(group) {
			continue
		}
		if absent := those(c.replicasOf(group), failed); len(absent) > 0 {
			return fmt.Errorf("no replica that has the promoted log of group %d answers; run this again when one is back, or is lost for good (%s: %s)", group, absent[0].Name, absent[0].Error)
		}
		return fmt.Errorf("a promotion from another copy of this folder has taken over group %d; go on from that one", group)
	}
	return nil
}

// chooseFollowers returns those of a group's replicas without the seam that may start now, and makes reserves of the others.
func (c *Cluster) chooseFollowers(group int) (followers []*Node) {
	d, replicas := c.mark.Decided, c.replicasOf(group)
	lacking, holders := those(replicas, waiting), c.startedHolders(group)
	if holders >= c.majority(group) {
		return lacking
	}
	slices.SortStableFunc(lacking, func(a, b *Node) int { return cmp.Compare(a.copied(), b.copied()) }) // the best copies are kept
	for _, n := range lacking {
		// The needed stay a minority, so that every majority has a replica with the seam.
		voters := those(replicas, func(n *Node) bool { return n.Promoted || c.isNeeded(n) })
		if d.Starting && !c.isNeeded(n) && len(voters) < c.majority(group) && len(those(replicas, c.isNeeded))+1 < c.majority(group) {
			d.Needed = append(d.Needed, n.Name)
		}
		if n.Reserve = holders == 0 || !c.isNeeded(n); !n.Reserve {
			followers = append(followers, n)
		}
	}
	return followers
}

// StartReserves starts the replicas that Promote has left as reserves. Before it starts a group's,
// it calls awaitCopies, which returns nil once most of that group's replicas have all of its log.
func (c *Cluster) StartReserves(ctx context.Context, awaitCopies func(group int) error) (failure error) {
	for group := range c.mark.Decided.Groups {
		reserves := those(c.replicasOf(group), func(n *Node) bool { return n.Reserve })
		if len(reserves) == 0 {
			continue
		}
		err := awaitCopies(group)
		if err == nil {
			err = c.tell(ctx, reserves, false)
		}
		for _, n := range reserves {
			if !n.Promoted {
				failure = errors.Join(failure, fmt.Errorf("%s is still a standby (%w); run this again", n.Name, cmp.Or(err, errors.New(n.Error))))
			}
		}
		failure = cmp.Or(failure, err)
	}
	return failure
}

// prepareOrders makes one for each node that waits.
// The old cluster may have revoked their names since the standby was made, and the edges must carry the statement.
func (c *Cluster) prepareOrders() error {
	d := c.mark.Decided
	authority, err := c.folder.Authority()
	if err != nil {
		return err
	}
	revoked := c.inherited()
	for _, n := range those(c.Nodes, waiting) {
		credential, err := folders.RenewAfter(c.folder, authority, n.Name, revoked[n.Name])
		if err != nil {
			return err
		}
		n.order = startOrder{Credential: credential.PEM(), Head: d.Groups[credential.Group.Index].SeamHead, Roster: c.folder.Roster(), ParentEdges: d.ParentEdges}
		n.order.ShutOut, n.order.Rehearsal = c.mark.ShutOut, !d.Replaces
		if d.Replaces { // or else it is of a try that was given up
			n.order.OlderVisitor, _ = os.ReadFile(filepath.Join(n.dir, config.OlderVisitorFile)) // few have one
		}
	}
	_, err = folders.RenewAfter(c.folder, authority, pki.AdminName, revoked[pki.AdminName])
	return err
}

// tell orders some nodes to start. holds is as in startOrder.
func (c *Cluster) tell(ctx context.Context, nodes []*Node, holds bool) error {
	untold := c.mark.Decided.Untold
	if err := c.noteTold(untold, nodes); err != nil {
		return err
	}
	askAll(ctx, orderTimeout, nodes, pathStart, func(n *Node) any {
		n.order.Holds, n.order.Needed = holds, c.isNeeded(n)
		return n.order
	})
	for _, n := range those(c.Nodes, func(n *Node) bool { return n.Promoted && Waits(n.dir) }) { // or the operator's copy of its folder would start as a standby
		if err := config.EndStandby(n.dir); err != nil {
			return err
		}
	}
	return c.noteTold(untold, those(nodes, func(n *Node) bool { return !n.unreached }))
}

// noteTold saves which nodes stay untold, once an order to start may have reached some.
func (c *Cluster) noteTold(before []string, told []*Node) error {
	d := c.mark.Decided
	var untold []string
	for _, n := range c.Nodes {
		if n.Untold = (slices.Contains(before, n.Name) || n.Reserve && d.Starting) && !slices.Contains(told, n); n.Untold {
			untold = append(untold, n.Name)
		}
	}
	d.Untold = untold
	return c.mark.save(c.folder.Dir)
}
