package mqttconn

import (
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// maxChanges is how many SUBSCRIBEs and UNSUBSCRIBEs may wait before reading pauses.
const maxChanges = 8

// subscriptions is what the client has asked to be sent.
type subscriptions struct {
	list       []*subscription
	changes    []*change // the first is under way
	lastReader uint32
	resumed    bool // the session had some before this connection

	sendWindow int // how many messages at QoS 1 may be unacknowledged
	lastID     uint16
}

// A change is a SUBSCRIBE or an UNSUBSCRIBE. First the positions of its new subscriptions are
// opened, then the session's new list is committed, and then it is answered. A consumer's
// list is also committed before, so that no position exists which the session does not know of.
type change struct {
	answer  mqtt.Type
	id      uint16
	filters []wire.MQTTSubscription
	reasons []mqtt.Reason   // for each filter, once it has begun
	added   []*subscription // likewise; nil for one that is refused or removed
	refusal string          // the last one's words
}

func (c *Conn) queueChange(p *mqtt.Packet) *mqtt.Error {
	switch {
	case p.Other == mqtt.SubscriptionID:
		return mqtt.Errorf(mqtt.NoIdentifiers, "subscription identifiers are not supported")
	case p.Other != 0:
		return mqtt.Errorf(mqtt.Unsupported, "the property %q is not supported", p.Other)
	}
	ch := &change{answer: p.Type + 1, id: p.ID}
	for _, f := range p.Filters {
		// One byte over the limit is enough to refuse it.
		ch.filters = append(ch.filters, wire.MQTTSubscription{Filter: string(f.Text[:min(len(f.Text), wire.MaxTopic+1)]), Options: f.Options})
	}
	c.changes = append(c.changes, ch)
	return nil
}

// resume goes on with the subscriptions of an earlier connection. They have their positions
// even if the session is to end with this one.
func (c *Conn) resume(stored []wire.MQTTSubscription) {
	c.resumed = len(stored) > 0
	for _, wanted := range stored {
		if s, err := c.subscribe(wanted, true); err != nil {
			c.note("dropped a stored subscription", err)
		} else {
			s.granted, s.unlisted = true, false
		}
	}
}

func (c *Conn) find(filter string) *subscription {
	if i := slices.IndexFunc(c.list, func(s *subscription) bool { return s.Filter == filter }); i >= 0 {
		return c.list[i]
	}
	return nil
}

func (c *Conn) subscribe(wanted wire.MQTTSubscription, stored bool) (*subscription, *mqtt.Error) {
	if wanted.Options&mqtt.OptionQoS > 1 {
		wanted.Options-- // QoS 1 is granted in place of 2
	}
	prefix, valid := mqtt.Prefix(wanted.Filter)
	s := c.find(wanted.Filter)
	switch {
	case strings.HasPrefix(wanted.Filter, "$share/"):
		return nil, mqtt.Errorf(mqtt.NoShared, "shared subscriptions are not supported")
	case !valid || wire.CheckTopic([]byte(wanted.Filter)) != nil:
		return nil, mqtt.Errorf(mqtt.BadFilter, "%.60q is not a topic filter of at most %d bytes", wanted.Filter, wire.MaxTopic)
	case !c.config.MayRead([]byte(prefix)):
		return nil, mqtt.Errorf(mqtt.NotAuthorized, "%q may not read all the topics that begin with %q", c.config.Name, prefix)
	case s != nil:
		s.Options = wanted.Options
		return s, nil
	case len(c.list) == wire.MaxMQTTSubscriptions:
		return nil, mqtt.Errorf(mqtt.OverQuota, "a session may have %d subscriptions", wire.MaxMQTTSubscriptions)
	}
	c.lastReader++
	s = &subscription{MQTTSubscription: wanted, reader: c.lastReader, prefix: []byte(prefix), name: c.positionName(wanted.Filter, stored)}
	s.opened, s.unlisted = s.name == "", s.name != "" && !c.config.Gateway
	c.list = append(c.list, s)
	return s, nil
}

// positionName returns "" for a subscription that begins at the present and keeps no position. A
// gateway's position outlives its sessions, so that no way of connecting can lose a command.
func (c *Conn) positionName(filter string, stored bool) string {
	const mark = "mqtt "
	switch {
	case c.config.Gateway && len(mark)+len(filter) <= wire.MaxName:
		return mark + filter
	case c.config.Gateway:
		return fmt.Sprintf("mqtt-%x", xxh3.HashString(filter))
	case stored:
		return wire.MQTTPosition(new(wire.KeyOf(c.config.Name)), c.client, filter)
	}
	return ""
}

func (c *Conn) stop(s *subscription) {
	c.list = slices.DeleteFunc(c.list, func(other *subscription) bool { return other == s })
	c.out.Stopped = append(c.out.Stopped, s.reader)
}

// changeSubscriptions begins the first change.
func (c *Conn) changeSubscriptions() {
	if len(c.changes) == 0 || c.session == 0 || c.changes[0].reasons != nil {
		return
	}
	ch := c.changes[0]
	ch.reasons, ch.added = make([]mqtt.Reason, len(ch.filters)), make([]*subscription, len(ch.filters))
	for i, wanted := range ch.filters {
		if ch.answer == mqtt.UnsubAck {
			ch.reasons[i] = c.unsubscribe(wanted.Filter)
		} else if s, err := c.subscribe(wanted, c.persistent); err != nil {
			c.refuseFilter(ch, i, err)
		} else {
			ch.added[i], ch.reasons[i] = s, mqtt.Reason(s.Options&mqtt.OptionQoS)
		}
	}
}

func (c *Conn) unsubscribe(filter string) mqtt.Reason {
	s := c.find(filter)
	if s == nil {
		return mqtt.NoSubscription
	}
	c.stop(s)
	return mqtt.Success
}

func (c *Conn) refuseFilter(ch *change, i int, err *mqtt.Error) {
	ch.added[i], ch.reasons[i], ch.refusal = nil, err.Reason, err.Text
	c.note("refused a subscription", err)
}

// refuse ends a subscription whose position cannot be had. One that the client believes in takes the connection with it.
func (c *Conn) refuse(s *subscription, err *mqtt.Error) {
	c.stop(s)
	if s.granted || len(c.changes) == 0 {
		c.end(err)
		return
	}
	for i, added := range c.changes[0].added {
		if added == s {
			c.refuseFilter(c.changes[0], i, err)
		}
	}
}

// changeToStore puts the first change into a command, if all its positions are open.
func (c *Conn) changeToStore(part *wire.MQTTCommand) *change {
	if len(c.changes) == 0 || c.changes[0].reasons == nil || slices.ContainsFunc(c.list, func(s *subscription) bool { return !s.opened }) {
		return nil
	}
	c.putList(part)
	return c.changes[0]
}

// listToStore puts the list into a command if positions wait for that, and returns their subscriptions.
func (c *Conn) listToStore(part *wire.MQTTCommand) (listed []*subscription) {
	for _, s := range c.list {
		if s.unlisted && !c.ending {
			listed = append(listed, s)
		}
	}
	if len(listed) > 0 {
		c.putList(part)
	}
	return listed
}

func (c *Conn) putList(part *wire.MQTTCommand) {
	part.Subscribes = c.persistent || c.resumed
	for _, s := range c.list {
		part.Subscriptions = append(part.Subscriptions, s.MQTTSubscription)
	}
}

// changeStored answers a change. A new subscription without a position begins after its commit number.
func (c *Conn) changeStored(ch *change, commit wire.Commit) {
	if c.ending {
		return
	}
	c.out.Write = c.writer.SubAck(c.out.Write, ch.answer, ch.id, ch.reasons, ch.refusal)
	for _, s := range ch.added {
		if s == nil || s.granted {
			continue
		}
		s.granted = true
		if s.name == "" {
			s.after = commit
		}
	}
	c.changes = c.changes[1:]
}
