package edge

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// In a cluster of several groups an edge has one Core for each. A connection's home is
// the Core that greets it and checks its rights: for a gateway, that of its own group.
// It may read another group, and then its positions go to that group's Core, as a guest.

// Unchosen is the ReadsGroup of a consumer that has not said which group it reads.
const Unchosen = -1

// GuestTerms are for a connection's presence in a Core that is not its home. Its home
// has charged for it, and closes it when it is silent.
var GuestTerms = &Terms{Guest: true, GatewayConns: 2 * CallTerms.GatewayConns, OtherConns: 2 * CallTerms.OtherConns}

// Group returns the group that the Core serves.
func (c *Core) Group() wire.Group { return c.config.Group }

// ReadsGroup returns the group whose records and positions the connection asks for.
func (conn *Conn) ReadsGroup() int { return conn.readsGroup }

// ReadsAtHome reports whether that is the group of the Core that serves it.
func (conn *Conn) ReadsAtHome() bool { return conn.readsGroup == conn.core.config.Group.Index }

// ReadGroup has a consumer's further reads and positions be of one group's whole log, whatever splits there are.
func (conn *Conn) ReadGroup(index int) {
	conn.readsGroup, conn.positioned, conn.merges = index, false, merging{}
}

func (c *Core) groupCount() int {
	if m := c.config.Map; m != nil {
		return m.Count()
	}
	return max(1, c.config.Group.Count)
}

// OpenGuest is Open on GuestTerms. knew is what the uplink had heard when the client connected.
func (c *Core) OpenGuest(now time.Duration, identity Identity, knew wire.Commit, closer Closer) (*Conn, *wire.Error) {
	conn, refusal := c.Open(now, identity, GuestTerms, closer)
	if refusal == nil {
		conn.knew, conn.readsGroup = knew, c.config.Group.Index
	}
	return conn, refusal
}

// checkHome refuses a gateway of another group, whose greeting, pongs and answers would carry the wrong numbers.
func (c *Core) checkHome(key wire.Key, identity *Identity, terms *Terms) *wire.Error {
	if identity.Role != Gateway || terms.Guest {
		return nil
	}
	owner := wire.GroupOf(identity.Name, c.config.Group.Count)
	if m := c.config.Map; m != nil {
		owner = wire.OwnerByKey(m, identity.Name, &key)
	}
	if owner != c.config.Group.Index {
		return forbidden("%v: %q belongs to group %d of %d, and this is group %d", wire.ErrWrongGroup, identity.Name, owner, c.groupCount(), c.config.Group.Index)
	}
	return nil
}

// firstReadsGroup is the first group for a gateway, since commands are written only there.
func (c *Core) firstReadsGroup(identity *Identity) int {
	if identity.Role == Gateway || c.groupCount() == 1 {
		return 0
	}
	return Unchosen
}

// Barred reports whether a topic may not be written in this group, because the gateways
// that follow it read only the first.
func (c *Core) Barred(topic []byte) bool { return c.config.Group.Index != 0 && c.isCommand(topic) }

func (c *Core) isCommand(prefix []byte) bool {
	return len(c.config.Commands) > 0 && within(prefix, c.config.Commands)
}

// mayFollow reports whether a gateway may read a prefix in a cluster of several groups. Other groups may hold records of any but commands.
func (c *Core) mayFollow(prefix []byte) bool {
	return c.isCommand(prefix) || c.config.Map != nil && c.config.Map.IsCommand(prefix)
}

// applyGroupRules takes from a request the rights that several groups cannot give, and
// reports whether this Core should go on with it.
func (c *Core) applyGroupRules(now time.Duration, conn *Conn, r *Request, asker Asker, out *Outcome) bool {
	reads := r.frameType == wire.TypeFetch || r.frameType == wire.TypePosition
	switch {
	case conn.terms.Guest && !reads:
		c.Fail(now, conn, wire.ErrWrongGroup)
		return false
	case r.frameType == wire.TypeSubmit:
		for i := range r.submit.Writes {
			if c.Barred(r.submit.Writes[i].Topic) {
				r.denied |= 1 << i
			}
		}
	case reads && conn.readsGroup == Unchosen:
		c.tellGroups(now, conn, asker, "this reader would see only one: upgrade it, and have it use cursors")
		return false
	case reads && c.missedSplit(conn):
		c.tellGroups(now, conn, asker, "this reader began before a split: upgrade it, and have it use cursors")
		return false
	case r.frameType == wire.TypeFetch && conn.identity.Role == Gateway:
		r.forbidden = r.forbidden || !c.mayFollow(r.read.Prefix)
	case r.frameType == wire.TypePosition && !r.forbidden && conn.readsGroup != c.config.Group.Index:
		conn.positioned, out.Elsewhere = true, true
		return false
	}
	return true
}
