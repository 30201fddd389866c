package mqttconn

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Reading pauses while so many SUBSCRIBEs and UNSUBSCRIBEs await their answers, or the CONNACK.
const maxChanges, maxEarlyChanges = 256, 8

// subscriptions is what the client has asked to be sent.
type subscriptions struct {
	list          []*subscription
	groups        wire.Groups      // for which they have branches
	changes       []*change        // that have not been answered
	marks         []wire.MQTTMark  // as the session has them, or will with the next command
	writers       []wire.SessionID // see wire.MQTTSession.Writers
	lastReader    uint32
	withoutParent []string // the filters that the session had before this connection, and that lack WithParent
	resumed       bool     // the session had some before this connection, or has had a shared one
	relist        bool     // the client has been told that its session is absent, and the list is yet to be stored again
	subscribed    bool     // a SUBSCRIBE has begun
	changedAtEnd  bool     // the connection's end has overtaken some changes, so its last word stores the list
	requests      uint64   // reads and operations on positions so far

	receiveMaximum int                 // the client's, or 0
	sendWindow     int                 // how many messages at QoS 1 or 2 may be unacknowledged
	inFlight       map[uint16]struct{} // their packet ids
	recentIDs      recentIDs           // see newID
	highestSent    []wire.Commit       // by group, of the records that any subscription has sent
	left           []wire.Commit       // by group: see sendInTurn
	turn           int

	// The edge has said again and again that it is cut off, from the one time to the other.
	cutOffFrom, cutOffUntil time.Duration
}

// A change is a SUBSCRIBE or an UNSUBSCRIBE. It waits for no earlier one, since on a full disk the reading
// that it begins may be what lets those go on. First the positions of its new subscriptions are
// opened, then the session's new list is committed, and then it is answered. The list is
// also committed before a position of the session's own is made, so that none exists which it does not know of.
type change struct {
	answer   mqtt.Type
	id       uint16
	filters  []wire.MQTTSubscription
	more     int             // filters after those, which are refused
	reasons  []mqtt.Reason   // for each filter, once it has begun
	added    []*subscription // likewise; nil for one that is refused or removed
	recalled []*subscription // those of them that are to be sent retained messages
	refusal  string          // the last one's words
}

func (c *Conn) queueChange(p *mqtt.Packet) *mqtt.Error {
	switch {
	case p.MoreFilters > 0 && p.Type == mqtt.Unsubscribe:
		return mqtt.Errorf(mqtt.OverQuota, "an UNSUBSCRIBE may have %d filters", len(p.Filters))
	case !c.writer.SubAckFits(len(p.Filters) + p.MoreFilters):
		return mqtt.Errorf(mqtt.TooLarge, "the answer to %d filters would be larger than the client's maximum packet size", len(p.Filters)+p.MoreFilters)
	}
	ch := &change{answer: p.Type + 1, id: p.ID, more: p.MoreFilters}
	for _, f := range p.Filters {
		if c.bridge {
			f.Options |= mqtt.OptionNoLocal | mqtt.OptionRetainAsPublished
		}
		// One byte over the limit is enough to refuse it.
		ch.filters = append(ch.filters, wire.MQTTSubscription{Filter: string(f.Text[:min(len(f.Text), wire.MaxTopic+1)]), Options: f.Options, ID: p.SubscriptionID})
	}
	c.changes = append(c.changes, ch)
	return nil
}

// resume goes on with the subscriptions of an earlier connection. They have their positions
// even if the session is to end with this one. It reports whether all are still allowed.
func (c *Conn) resume(stored []wire.MQTTSubscription) (all bool) {
	c.resumed = len(stored) > 0
	for _, wanted := range stored {
		if c.config.Gateway {
			wanted.WithParent = c.readsParent(wanted.Filter)
		} else if !wanted.WithParent {
			c.withoutParent = append(c.withoutParent, wanted.Filter)
		}
		if s, err := c.subscribe(wanted, true); err != nil {
			c.note("dropped a stored subscription", err)
		} else {
			c.grant(s, 0)
			for _, part := range c.parts(s) {
				part.unlisted, part.inherited, part.isNew = false, true, c.wasEnding(s.Filter)
			}
			s.resumed = !slices.Contains(c.unswept, wire.MQTTSessionPositionOf(c.client, s.Filter))
			c.recallMark(s)
		}
	}
	return len(c.current()) == len(stored)
}

func (c *Conn) find(filter string) *subscription {
	if i := slices.IndexFunc(c.list, func(s *subscription) bool { return s.Filter == filter && !s.ended && s.trunk == nil }); i >= 0 {
		return c.list[i]
	}
	return nil
}

func (c *Conn) subscribe(wanted wire.MQTTSubscription, stored bool) (*subscription, *mqtt.Error) {
	if err := c.checkShared(&wanted); err != nil {
		return nil, err
	}
	match := mqtt.Unshared(wanted.Filter)
	_, valid := mqtt.Prefix(match)
	s, prefix := c.find(wanted.Filter), prefixOf(&wanted)
	switch {
	case !valid || wire.CheckTopic([]byte(wanted.Filter)) != nil:
		return nil, mqtt.Errorf(mqtt.BadFilter, "%.60q is not a topic filter of at most %d bytes", wanted.Filter, wire.MaxTopic)
	case !c.config.MayRead([]byte(prefix)):
		return nil, mqtt.Errorf(mqtt.NotAuthorized, "%q may not read all the topics that begin with %q", c.config.Name, prefix)
	case s != nil:
		for _, member := range c.parts(s) {
			c.setOptions(member, wanted.Options)
			member.ID = wanted.ID
		}
		return s, nil
	case len(c.current()) == wire.MaxMQTTSubscriptions:
		return nil, mqtt.Errorf(mqtt.OverQuota, "a session may have %d subscriptions", wire.MaxMQTTSubscriptions)
	}
	c.lastReader++
	s = &subscription{MQTTSubscription: wanted, reader: c.lastReader, match: match, prefix: []byte(prefix), began: c.now, stored: stored, mark: noMark}
	if wanted.IsShared() {
		return c.addShares(s), nil
	}
	c.namePositions(s)
	if !stored {
		c.recallMark(s)
	}
	s.isNew = s.mark == noMark
	c.add(s)
	return s, nil
}

// prefixOf returns the prefix that a subscription reads.
func prefixOf(s *wire.MQTTSubscription) string {
	match := mqtt.Unshared(s.Filter)
	prefix, _ := mqtt.Prefix(match)
	if s.WithParent {
		prefix, _ = mqtt.Parent(match)
	}
	return prefix
}

func (c *Conn) add(s *subscription) {
	c.expectRepeats(s)
	c.setOptions(s, s.Options)
	c.list = append(c.list, s)
	c.addBranches(s)
}

// setOptions grants QoS 1 in place of 0 if the subscription has a position. Only a
// PUBACK shows that a record has arrived, and the cluster may delete what a position has passed.
// It does so in place of 2 if another member may have to repeat a message.
func (c *Conn) setOptions(s *subscription, wanted uint8) {
	s.Options = wanted
	if qos := wanted & mqtt.OptionQoS; qos == 0 && len(s.positions) > 0 || qos == 2 && s.isShare() {
		s.Options = wanted&^mqtt.OptionQoS | 1
	}
}

func (s *subscription) noLocal() bool { return s.Options&mqtt.OptionNoLocal != 0 }

// current returns the subscriptions that the client has.
func (c *Conn) current() (list []wire.MQTTSubscription) {
	for _, s := range c.list {
		if !s.ended && s.trunk == nil && s.share.Index == 0 {
			if s.isShare() {
				s.Deal = *s.deal
			}
			list = append(list, s.MQTTSubscription)
		}
	}
	return list
}

func (c *Conn) stop(s *subscription) {
	c.list = slices.DeleteFunc(c.list, func(other *subscription) bool { return other == s })
	if !s.ended {
		c.out.Stopped = append(c.out.Stopped, s.reader)
	}
}

// changeSubscriptions begins the changes that have come, and reports whether there were any.
func (c *Conn) changeSubscriptions() (some bool) {
	for i, ch := range c.changes {
		if c.awaitsStart(ch) {
			if c.ending && !c.goodbye {
				c.changes = c.changes[:i] // its client has had no UNSUBACK, and cannot take it to have arrived
			}
			break
		}
		if c.session != 0 && ch.reasons == nil {
			c.beginChange(ch)
			some = true
		}
	}
	if c.ending && len(c.changes) > 0 && c.changes[len(c.changes)-1].reasons != nil {
		c.changes, c.changedAtEnd = nil, true
	}
	return some
}

// awaitsStart reports whether a change would end an earlier connection's subscription before this one has learnt how far that had come: see noteFormer.
func (c *Conn) awaitsStart(ch *change) bool {
	return ch.answer == mqtt.UnsubAck && (!c.ending || !c.ousted && !c.wakeAt(c.endedAt+startPatience)) && slices.ContainsFunc(c.list, func(s *subscription) bool {
		unknown := !s.started || !c.goodbye && slices.ContainsFunc(c.outgoing, func(o *outgoing) bool { return o.stage == dormant && c.hasYetToMeet(s, o) })
		waits := s.inherited && unknown && c.awaits(s) || !c.goodbye && c.owesUnlisted(s) && (s.deferred || c.awaits(s))
		return waits && !s.isShare() && slices.ContainsFunc(ch.filters, func(f wire.MQTTSubscription) bool { return f.Filter == s.Filter })
	})
}

func (c *Conn) changesHaveRoom() bool {
	return len(c.changes) < maxEarlyChanges || c.session != 0 && len(c.changes) < maxChanges
}

func (c *Conn) beginChange(ch *change) {
	ch.reasons, ch.added = make([]mqtt.Reason, len(ch.filters)), make([]*subscription, len(ch.filters))
	for i, wanted := range ch.filters {
		if ch.answer == mqtt.UnsubAck {
			ch.reasons[i] = c.unsubscribe(wanted.Filter)
		} else if err := c.addFilter(ch, i); err != nil {
			c.refuseFilter(ch, i, err)
		}
	}
	ch.filters = nil
}

// addFilter makes or changes the subscription for one filter of a SUBSCRIBE.
func (c *Conn) addFilter(ch *change, i int) *mqtt.Error {
	wanted := ch.filters[i]
	c.subscribed = true
	wanted.WithParent = c.readsParent(wanted.Filter)
	isNew := c.find(wanted.Filter) == nil
	s, err := c.subscribe(wanted, c.persistent)
	if err != nil {
		return err
	}
	if isNew {
		c.noteNewFilter(s.Filter)
	}
	if s.isExact() {
		c.drawAhead()
		c.refundEarlierSessions()
	}
	ch.added[i], ch.reasons[i] = s, mqtt.Reason(s.Options&mqtt.OptionQoS)
	if wanted.Options&mqtt.OptionNoRetained == 0 && (isNew || wanted.Options&mqtt.OptionRetainedIfNew == 0) {
		ch.recalled = append(ch.recalled, s)
	}
	return nil
}

// readsParent reports whether a subscription to a filter such as a/# can read the prefix a. The prefix of a consumer's position never
// changes, and that outlasts an UNSUBSCRIBE that a SUBSCRIBE follows at once. A gateway's can change.
func (c *Conn) readsParent(filter string) bool {
	parent, found := mqtt.Parent(mqtt.Unshared(filter))
	return found && !slices.Contains(c.withoutParent, filter) &&
		!wire.IsAudit(parent+"/") && c.config.MayRead([]byte(parent))
}

func (c *Conn) unsubscribe(filter string) mqtt.Reason {
	s := c.find(filter)
	if s == nil {
		return mqtt.NoSubscription
	}
	c.deferToFormer(filter) // a later connection resumes it if this change is never stored
	// It stays in the list until the messages on their way are acknowledged, and any position that outlasts it has passed them.
	for _, s := range c.parts(s) {
		s.ended, s.records, s.fetching, c.out.Stopped = true, nil, request{}, append(c.out.Stopped, s.reader)
		s.positions = slices.DeleteFunc(s.positions, func(p position) bool { return p.own && !s.isShare() || !p.opened })
	}
	if own := wire.MQTTSessionPositionOf(c.client, filter); c.config.Gateway && s.stored && !slices.Contains(c.abandoned, own) {
		c.abandoned = append(c.abandoned, own)
	}
	return mqtt.Success
}

func (c *Conn) refuseFilter(ch *change, i int, err *mqtt.Error) {
	ch.added[i], ch.reasons[i], ch.refusal = nil, err.Reason, err.Text
	c.note("refused a subscription", err)
}

// refuse ends a subscription whose position cannot be had. One that the client believes in takes the connection with it.
func (c *Conn) refuse(s *subscription, err *mqtt.Error) {
	for _, member := range c.parts(s) {
		c.stop(member)
	}
	if s = s.root(); s.ended {
		return
	}
	if s.granted || len(c.changes) == 0 {
		c.dismiss(err)
		return
	}
	for _, ch := range c.changes {
		for i, added := range ch.added {
			if added == s || added != nil && s.isShare() && added.deal == s.deal {
				c.refuseFilter(ch, i, err)
			}
		}
	}
}

// changesToStore puts the changes into a command, if all positions are open, and those of ended
// subscriptions are up to date. It returns how many those are.
func (c *Conn) changesToStore(part *wire.MQTTCommand) int {
	waits := func(s *subscription) bool { return !s.opened() || s.seeksEnd() || s.ended && c.positionLags(s) }
	if len(c.changes) == 0 || c.ending || c.changes[len(c.changes)-1].reasons == nil || slices.ContainsFunc(c.list, waits) {
		return 0
	}
	c.putList(part)
	return len(c.changes)
}

// listToStore puts the list into a command if positions wait for that, and returns their subscriptions.
func (c *Conn) listToStore(part *wire.MQTTCommand) (listed []*subscription) {
	for _, s := range c.list {
		if s.unlisted && !c.ending {
			listed = append(listed, s)
		}
	}
	if c.givesUpShares() || len(listed) > 0 || c.relist && c.spoke && !c.ending {
		c.putList(part)
	}
	return listed
}

func (c *Conn) putList(part *wire.MQTTCommand) {
	part.Subscribes, part.Subscriptions, c.relist = c.persistent || c.resumed, c.current(), false
}

// grant lets a subscription read. One without a position begins after a commit number of the session's group.
func (c *Conn) grant(s *subscription, commit wire.Commit) {
	for _, member := range c.parts(s) {
		member.granted = true
	}
	if len(s.positions) == 0 {
		s.beginAfter(commit)
	}
}

// changeStored answers the first change.
func (c *Conn) changeStored(commit wire.Commit) {
	if c.ending {
		return
	}
	ch := c.changes[0]
	reasons := slices.Concat(ch.reasons, slices.Repeat([]mqtt.Reason{mqtt.OverQuota}, ch.more))
	c.out.Write = c.writer.SubAck(c.out.Write, ch.answer, ch.id, reasons, ch.refusal)
	for _, s := range ch.added {
		if s != nil && !s.granted {
			c.grant(s, commit)
		}
	}
	for _, s := range ch.recalled {
		c.beginRecall(s, commit)
	}
	if c.changes = c.changes[1:]; len(c.changes) == 0 {
		c.changes, c.abandoned = nil, nil // the session has listed them as its leftovers
	}
}
