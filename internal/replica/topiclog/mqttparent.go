package topiclog

import (
	"strings"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A subscription to a/# reads the prefix a if its credential may, and otherwise a/. A gateway's position outlasts its subscriptions,
// its rights, and format 5, in which that prefix was always a/. So from format 6 on the position takes whichever of the two its reader has.

// changesParent reports whether an operation adds the parent topic to a gateway's MQTT position, or takes that out.
// It is not widened once that topic has had a record. One that it has passed would be released unread,
// and one that lies ahead would be sent again to a gateway that has had it under another filter.
// But a session's own position follows the shared one. The session has been away since that was widened, or it would have narrowed it again.
// Only an open narrows a position, since an advance may be from a connection that began in format 5.
func (st *State) changesParent(c *consumer, p *wire.Position) bool {
	if !st.entry.Format.Has(rule.MQTTParentTopic) || c.prefix == string(p.Prefix) || !c.isSharedMQTT() && !c.ofSession() {
		return false
	}
	if c.prefix != string(p.Prefix)+"/" {
		return p.Op == wire.PositionOpen && c.prefix+"/" == string(p.Prefix) && c.filter == c.prefix+"/#"
	}
	return c.filter == "" && string(p.Filter) == c.prefix+"#" && (st.topics.find(p.Prefix) == 0 || st.consumers.sharedHasParent(c.consumerName, p))
}

func (c *consumers) sharedHasParent(name consumerName, p *wire.Position) bool {
	name.name = wire.MQTTSharedPosition(string(p.Filter))
	ref := c.find(name)
	return ref != 0 && c.at(ref).prefix == string(p.Prefix)
}

func (st *State) changePrefix(ref flat.Ref, p *wire.Position) {
	c := *st.consumers.at(ref)
	c.name, c.owner, c.gateway = strings.Clone(c.name), strings.Clone(c.owner), strings.Clone(c.gateway)
	st.listPosition(ref)
	st.follows.countGateway(&st.consumers, c.gateway, -1)
	st.consumers.remove(ref)
	c.prefix, c.filter, c.unscoped = string(p.Prefix), "", false
	if len(p.Filter) > 0 {
		c.filter = c.narrowing(string(p.Filter))
	}
	st.publishPosition(st.consumers.add(c))
	st.follows.countGateway(&st.consumers, c.gateway, +1)
}
