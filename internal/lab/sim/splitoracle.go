package sim

import (
	"bytes"
	"maps"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// branch returns the oracle of a child whose fork o has just learned. The two go on sharing the credentials and the
// writes, so a write that runs in both groups, or out of order across them, breaks the usual rules.
func (o *oracle) branch(g *World) *oracle {
	var state bytes.Buffer
	_, err := o.reference.Snapshot().WriteTo(&state)
	child := *o
	if child.w = g; err == nil {
		child.reference, err = broker.Load(&state)
	}
	if err != nil {
		o.w.failf("the state at a fork cannot be copied: %v", err)
	}
	child.log, child.records, child.unread = slices.Clone(o.log), slices.Clone(o.records), slices.Clone(o.unread)
	child.positions, child.offsets, child.sessions = maps.Clone(o.positions), maps.Clone(o.offsets), maps.Clone(o.sessions)
	child.views, child.ballots, child.slowest = maps.Clone(o.views), maps.Clone(o.ballots), maps.Clone(o.slowest)
	child.lossHistory = lossHistory{map[string][]*write{}, maps.Clone(o.losses), maps.Clone(o.madeIn)}
	for topic, list := range o.remaining {
		child.remaining[topic] = slices.Clone(list)
	}
	return &child
}

// ownerOf returns the oracle of the group that owns a gateway now.
func (o *oracle) ownerOf(name string) *oracle {
	if c := o.w.cluster; c.owners.Version() > 0 {
		return c.groups[wire.Owner(c.owners, name)].oracle
	}
	return o
}

// disowns reports whether a logged command is of a gateway that another group owns. It must then have had no effect and no answer.
func (o *oracle) disowns(e vsr.Entry, cmd *wire.Command, answer wire.Frame) bool {
	ofSession := cmd.Kind == wire.KindClose || cmd.Kind == wire.KindSubmit && cmd.DecodeSubmit(new(wire.Submit)) == nil
	if o.ownerOf(string(cmd.Name)) == o || !ofSession {
		return false
	}
	if answer != nil {
		o.w.failf("op %d answers %s, which another group owns", e.Op, cmd.Name)
	}
	o.w.count("split: request logged after its gateway had moved", 1)
	return true
}

// catchUp gives a child's oracle what the first has been told meanwhile.
func (o *oracle) catchUp() {
	if c := o.w.cluster; c.owners.Version() > 0 {
		o.writes, o.w.jumped = c.first().oracle.writes, c.first().jumped
	}
}

// inheritedForOthers reports whether a child has a record only because it copied its parent's log. It need not keep that.
// It must keep those of every gateway that it began with, since a reader that has yet to hear of a later split asks it for them.
func (o *oracle) inheritedForOthers(wr *write) bool {
	m, group := o.w.cluster.owners, o.w.index
	made := m.SplitOf(group)
	return made != nil && wr.commit <= made.At && (wire.Owner(m.Until(group+1), wr.device.cred.name) != group || m.IsCommand(wr.Topic))
}

// inheritedBy returns what a child's oracle knows of fleet commands: those in the log that it has copied.
func (c *controlRoom) inheritedBy(child *World) *controlRoom {
	if c == nil {
		return nil
	}
	copies := map[wire.Commit]*recipient{}
	for commit, r := range c.copies {
		copies[commit] = new(*r)
	}
	return &controlRoom{w: child, copies: copies}
}
