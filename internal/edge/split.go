package edge

import (
	"maps"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// When a group splits, its Core hands the gateways that have moved to the new group's Core, with their
// connections and unanswered requests, so no gateway has to connect again. The host locks both Cores for each
// hand-over. It calls a Core only about clients that have no Heir there.

// A Mover is a Closer that wants to know when a split has given its connection to another group's Core.
type Mover interface {
	Closer
	Moved(to *Core)
}

// Map returns the latest map of groups that the Core has been given, or nil.
func (c *Core) Map() *wire.Map { return c.config.Map }

// LearnMap takes a later map. If the Core's own group has been split, Divide must be called too.
func (c *Core) LearnMap(m *wire.Map) { c.config.Map = m }

// Core returns the one that now serves the connection.
func (conn *Conn) Core() *Core { return conn.core }

// Heir returns the Core that a split of c's group has given a client to, or nil if none has. That Core may have an heir in turn.
func (c *Core) Heir(id *Identity) *Core {
	if len(c.children) == 0 {
		return nil
	}
	return c.heir(wire.KeyOf(id.Name), id, StreamTerms)
}

func (c *Core) heir(key wire.Key, id *Identity, terms *Terms) *Core {
	if id.Role != Gateway || terms.Guest {
		return nil
	}
	m := c.config.Map
	for group := wire.OwnerByKey(m, id.Name, &key); m.SplitOf(group) != nil; group = m.SplitOf(group).Parent {
		if i := slices.IndexFunc(c.children, func(child *Core) bool { return child.config.Group.Index == group }); i >= 0 {
			return c.children[i]
		}
	}
	return nil
}

// Divide follows a split of c's group, of which both Cores have been told through LearnMap. The host calls it before it
// gives either a frame with a commit number from after the split, since the other group would refuse a gateway that had it.
// It returns the askers that the child now answers.
func (c *Core) Divide(now time.Duration, child *Core) (moved []Asker) {
	c.releaseParts(now)
	c.children = append(c.children, child)
	child.Uplink.Inherit(now, c.Uplink, c.config.Map.SplitOf(child.config.Group.Index).At)
	own := child.revoked
	child.revoked, child.lastConn = maps.Clone(c.revoked), c.lastConn
	for key, before := range own {
		child.revoked[key] = max(child.revoked[key], before)
	}
	for key, before := range c.revokedElsewhere {
		child.revokedElsewhere[key] = max(child.revokedElsewhere[key], before)
	}

	leaving := c.busyConnsOf(child)
	requests := c.unanswered(leaving, child)
	standIns := c.leaveStandIns(now, leaving)
	for waiter := range c.Uplink.Awaiting {
		if cmd, ok := waiter.(*command); ok && standIns[cmd.conn] != nil {
			cmd.conn = standIns[cmd.conn]
		}
	}
	for _, conn := range leaving {
		child.takeConn(now, conn)
	}
	for i := range requests {
		child.takeCommand(now, &requests[i])
		moved = append(moved, requests[i].asker)
	}
	return moved
}

// Heir returns the Core to which the connection must move before its next request, or nil. One that had nothing
// under way at a split is handed over only then, since handing over 100,000 at once would stop the edge for half a second.
func (conn *Conn) Heir() *Core {
	c := conn.core
	if int(conn.splits) == len(c.children) || conn.closed {
		return nil
	}
	heir := c.heir(conn.credential.key, &conn.identity, conn.terms)
	if heir == nil {
		conn.splits = uint8(len(c.children))
	}
	return heir
}

// MoveTo hands the connection to its Heir.
func (conn *Conn) MoveTo(now time.Duration, heir *Core) {
	conn.core.leaveStandIns(now, []*Conn{conn})
	heir.takeConn(now, conn)
}

// busyConnsOf returns those of c's connections with requests under way that a child is to serve, and marks them as the child's.
func (c *Core) busyConnsOf(child *Core) (conns []*Conn) {
	for cred := range c.credentials.all {
		if cred.pending == 0 {
			continue
		}
		for _, conn := range cred.conns {
			if c.heir(cred.key, &conn.identity, conn.terms) == child {
				conn.core, conns = child, append(conns, conn)
			}
		}
	}
	return conns
}

// unanswered returns copies of the submits and closes of those connections, each connection's in the order of their way
// to the log. Their other requests are about commands, so the first group must answer them: their clients are told to ask again.
func (c *Core) unanswered(conns []*Conn, child *Core) (copies []command) {
	add := func(cmd *command, body []byte, sent bool) {
		switch {
		case cmd.conn.core != child:
		case cmd.kind == wire.KindPosition || cmd.kind == wire.KindFleet:
			c.commands.retryLater(0, cmd.conn, cmd.asker, &cmd.summary, 0)
		default:
			copies = append(copies, command{
				summary: cmd.summary, class: cmd.class, conn: cmd.conn, asker: cmd.asker, body: slices.Clone(body),
				size: cmd.size, heard: cmd.heard, resent: cmd.resent || sent,
			})
		}
	}
	for waiter, body := range c.Uplink.Awaiting {
		if cmd, ok := waiter.(*command); ok {
			add(cmd, c.commands.unpack(cmd, body), true)
		}
	}
	for _, conn := range conns {
		for cmd := range conn.waiting {
			add(cmd, cmd.body, false)
		}
	}
	return copies
}

// waiting yields the connection's commands that have yet to reach the uplink, the nearest first.
func (conn *Conn) waiting(yield func(*command) bool) {
	cred := conn.credential
	for cmd := cred.flow.first; cmd != nil; cmd = cmd.next {
		if cmd.conn == conn && !yield(cmd) {
			return
		}
	}
	for _, cmd := range slices.Concat(cred.applicant.waiters, cred.order.held) {
		if cmd.conn == conn && !yield(cmd) {
			return
		}
	}
}

// leaveStandIns puts a copy in each connection's place, and closes it. The connection's
// commands in c then end as those of any client that has gone, and nobody gets their answers.
func (c *Core) leaveStandIns(now time.Duration, conns []*Conn) map[*Conn]*Conn {
	standIns := make(map[*Conn]*Conn, len(conns))
	for _, conn := range conns {
		cred, standIn := conn.credential, new(*conn)
		standIn.core, standIn.visits, standIn.silentUntil = c, false, 0
		cred.conns[slices.Index(cred.conns, conn)], standIns[conn] = standIn, standIn
		for cmd := range conn.waiting {
			cmd.conn = standIn
		}
		if conn.visits {
			c.commands.visits.open--
		}
		c.detach(now, standIn)
	}
	return standIns
}

// takeConn is Open for a connection that another Core has admitted.
func (c *Core) takeConn(now time.Duration, conn *Conn) {
	key, id, heard, knew := conn.credential.key, conn.id, conn.heard, conn.knew
	_ = c.attach(now, key, c.credentials.find(key), conn) // the other Core has kept their number within the limit
	conn.id, conn.heard, conn.knew, conn.splits = id, heard, knew, 0
	if conn.visits {
		c.commands.visits.open++
		c.commands.visits.mayEnd(conn.credential)
	} else {
		conn.credential.lent = true
		c.timers.wake(conn.credential, now)
	}
	if mover, ok := conn.closer.(Mover); ok {
		mover.Moved(c)
	}
}

// takeCommand sends on a request that another Core has accepted. It is a retry here if the split came after it.
func (c *Core) takeCommand(now time.Duration, request *command) {
	cmd := c.commands.spare.take()
	*cmd = *request
	cmd.conn.credential.count(cmd)
	c.sequencer.take(now, cmd)
}
