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
	list          subscriptionList
	groups        readGroups       // for which they have branches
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

// A subscriptionList has a client's subscriptions with their branches and shares, oldest first.
type subscriptionList []*subscription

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

func (sub *subscriber) queueChange(p *mqtt.Packet) *mqtt.Error {
	switch {
	case p.MoreFilters > 0 && p.Type == mqtt.Unsubscribe:
		return mqtt.Errorf(mqtt.OverQuota, "an UNSUBSCRIBE may have %d filters", len(p.Filters))
	case !sub.writer.SubAckFits(len(p.Filters) + p.MoreFilters):
		return mqtt.Errorf(mqtt.TooLarge, "the answer to %d filters would be larger than the client's maximum packet size", len(p.Filters)+p.MoreFilters)
	}
	ch := &change{answer: p.Type + 1, id: p.ID, more: p.MoreFilters}
	for _, f := range p.Filters {
		if sub.conn.bridge {
			f.Options |= mqtt.OptionNoLocal | mqtt.OptionRetainAsPublished
		}
		// One byte over the limit is enough to refuse it.
		ch.filters = append(ch.filters, wire.MQTTSubscription{Filter: string(f.Text[:min(len(f.Text), wire.MaxTopic+1)]), Options: f.Options, ID: p.SubscriptionID})
	}
	sub.changes = append(sub.changes, ch)
	return nil
}

// resume goes on with the subscriptions of an earlier connection. They have their positions
// even if the session is to end with this one. It reports whether all are still allowed.
func (sub *subscriber) resume(stored []wire.MQTTSubscription) (all bool) {
	sub.resumed = len(stored) > 0
	for _, wanted := range stored {
		if sub.config.Gateway {
			wanted.WithParent = sub.readsParent(wanted.Filter)
		} else if !wanted.WithParent {
			sub.withoutParent = append(sub.withoutParent, wanted.Filter)
		}
		if s, err := sub.subscribe(wanted, true); err != nil {
			sub.note("dropped a stored subscription", err)
		} else {
			sub.list.grant(s, 0)
			for _, part := range sub.list.parts(s) {
				part.unlisted, part.inherited, part.isNew = false, true, sub.wasEnding(s.Filter)
			}
			s.resumed = !slices.Contains(sub.unswept, wire.MQTTSessionPositionOf(sub.conn.client, s.Filter))
			s.recallMark(sub.marks)
		}
	}
	return len(sub.list.current()) == len(stored)
}

func (l subscriptionList) find(filter string) *subscription {
	if i := slices.IndexFunc(l, func(s *subscription) bool { return s.Filter == filter && !s.ended && s.trunk == nil }); i >= 0 {
		return l[i]
	}
	return nil
}

func (sub *subscriber) subscribe(wanted wire.MQTTSubscription, stored bool) (*subscription, *mqtt.Error) {
	if err := sub.checkShared(&wanted); err != nil {
		return nil, err
	}
	match := mqtt.Unshared(wanted.Filter)
	_, valid := mqtt.Prefix(match)
	s, prefix := sub.list.find(wanted.Filter), prefixOf(&wanted)
	switch {
	case !valid || wire.CheckTopic([]byte(wanted.Filter)) != nil:
		return nil, mqtt.Errorf(mqtt.BadFilter, "%.60q is not a topic filter of at most %d bytes", wanted.Filter, wire.MaxTopic)
	case !sub.config.MayRead([]byte(prefix)):
		return nil, mqtt.Errorf(mqtt.NotAuthorized, "%q may not read all the topics that begin with %q", sub.config.Name, prefix)
	case s != nil:
		for _, member := range sub.list.parts(s) {
			member.setOptions(wanted.Options)
			member.ID = wanted.ID
		}
		return s, nil
	case len(sub.list.current()) == wire.MaxMQTTSubscriptions:
		return nil, mqtt.Errorf(mqtt.OverQuota, "a session may have %d subscriptions", wire.MaxMQTTSubscriptions)
	}
	sub.lastReader++
	s = &subscription{MQTTSubscription: wanted, reader: sub.lastReader, match: match, prefix: []byte(prefix), began: sub.now, stored: stored, mark: noMark}
	if wanted.IsShared() {
		return sub.addShares(s), nil
	}
	sub.namePositions(s)
	if !stored {
		s.recallMark(sub.marks)
	}
	s.isNew = s.mark == noMark
	sub.add(s)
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

func (sub *subscriber) add(s *subscription) {
	sub.expectRepeats(s)
	s.setOptions(s.Options)
	sub.list = append(sub.list, s)
	sub.addBranches(s)
}

// setOptions grants QoS 1 in place of 0 if the subscription has a position. Only a
// PUBACK shows that a record has arrived, and the cluster may delete what a position has passed.
// It does so in place of 2 if another member may have to repeat a message.
func (s *subscription) setOptions(wanted uint8) {
	s.Options = wanted
	if qos := wanted & mqtt.OptionQoS; qos == 0 && len(s.positions) > 0 || qos == 2 && s.isShare() {
		s.Options = wanted&^mqtt.OptionQoS | 1
	}
}

func (s *subscription) noLocal() bool { return s.Options&mqtt.OptionNoLocal != 0 }

// current returns the subscriptions that the client has.
func (l subscriptionList) current() (list []wire.MQTTSubscription) {
	for _, s := range l {
		if !s.ended && s.trunk == nil && s.share.Index == 0 {
			if s.isShare() {
				s.Deal = *s.deal
			}
			list = append(list, s.MQTTSubscription)
		}
	}
	return list
}

func (sub *subscriber) stop(s *subscription) {
	sub.list = slices.DeleteFunc(sub.list, func(other *subscription) bool { return other == s })
	if !s.ended {
		sub.out.Stopped = append(sub.out.Stopped, s.reader)
	}
}

// changeSubscriptions begins the changes that have come, and reports whether there were any.
func (sub *subscriber) changeSubscriptions() (some bool) {
	for i, ch := range sub.changes {
		if sub.awaitsStart(ch) {
			if sub.conn.ending && !sub.conn.goodbye {
				sub.changes = sub.changes[:i] // its client has had no UNSUBACK, and cannot take it to have arrived
			}
			break
		}
		if sub.conn.session != 0 && ch.reasons == nil {
			sub.beginChange(ch)
			some = true
		}
	}
	if sub.conn.ending && len(sub.changes) > 0 && sub.changes[len(sub.changes)-1].reasons != nil {
		sub.changes, sub.changedAtEnd = nil, true
	}
	return some
}

// awaitsStart reports whether a change would end an earlier connection's subscription before this one has learnt how far that had come: see noteFormer.
func (sub *subscriber) awaitsStart(ch *change) bool {
	return ch.answer == mqtt.UnsubAck && (!sub.conn.ending || !sub.conn.ousted && !sub.wakeAt(sub.conn.endedAt+startPatience)) && slices.ContainsFunc(sub.list, func(s *subscription) bool {
		unknown := !s.started || !sub.conn.goodbye && slices.ContainsFunc(sub.outgoing, func(o *outgoing) bool { return o.stage == dormant && sub.groups.hasYetToMeet(s, o) })
		waits := s.inherited && unknown && sub.awaits(s) || !sub.conn.goodbye && sub.owesUnlisted(s) && (s.deferred || sub.awaits(s))
		return waits && !s.isShare() && slices.ContainsFunc(ch.filters, func(f wire.MQTTSubscription) bool { return f.Filter == s.Filter })
	})
}

func (sub *subscriber) changesHaveRoom() bool {
	return len(sub.changes) < maxEarlyChanges || sub.conn.session != 0 && len(sub.changes) < maxChanges
}

func (sub *subscriber) beginChange(ch *change) {
	ch.reasons, ch.added = make([]mqtt.Reason, len(ch.filters)), make([]*subscription, len(ch.filters))
	for i, wanted := range ch.filters {
		if ch.answer == mqtt.UnsubAck {
			ch.reasons[i] = sub.unsubscribe(wanted.Filter)
		} else if err := sub.addFilter(ch, i); err != nil {
			sub.refuseFilter(ch, i, err)
		}
	}
	ch.filters = nil
}

// addFilter makes or changes the subscription for one filter of a SUBSCRIBE.
func (sub *subscriber) addFilter(ch *change, i int) *mqtt.Error {
	wanted := ch.filters[i]
	sub.subscribed = true
	wanted.WithParent = sub.readsParent(wanted.Filter)
	isNew := sub.list.find(wanted.Filter) == nil
	s, err := sub.subscribe(wanted, sub.conn.persistent)
	if err != nil {
		return err
	}
	if isNew {
		sub.noteNewFilter(s.Filter)
	}
	if s.isExact() {
		sub.drawAhead()
		sub.refundEarlierSessions()
	}
	ch.added[i], ch.reasons[i] = s, mqtt.Reason(s.Options&mqtt.OptionQoS)
	if wanted.Options&mqtt.OptionNoRetained == 0 && (isNew || wanted.Options&mqtt.OptionRetainedIfNew == 0) {
		ch.recalled = append(ch.recalled, s)
	}
	return nil
}

// readsParent reports whether a subscription to a filter such as a/# can read the prefix a. The prefix of a consumer's position never
// changes, and that outlasts an UNSUBSCRIBE that a SUBSCRIBE follows at once. A gateway's can change.
func (sub *subscriber) readsParent(filter string) bool {
	parent, found := mqtt.Parent(mqtt.Unshared(filter))
	return found && !slices.Contains(sub.withoutParent, filter) &&
		!wire.IsAudit(parent+"/") && sub.config.MayRead([]byte(parent))
}

func (sub *subscriber) unsubscribe(filter string) mqtt.Reason {
	s := sub.list.find(filter)
	if s == nil {
		return mqtt.NoSubscription
	}
	sub.deferToFormer(filter) // a later connection resumes it if this change is never stored
	// It stays in the list until the messages on their way are acknowledged, and any position that outlasts it has passed them.
	for _, s := range sub.list.parts(s) {
		s.ended, s.records, s.fetching, sub.out.Stopped = true, nil, request{}, append(sub.out.Stopped, s.reader)
		s.positions = slices.DeleteFunc(s.positions, func(p position) bool { return p.own && !s.isShare() || !p.opened })
	}
	if own := wire.MQTTSessionPositionOf(sub.conn.client, filter); sub.config.Gateway && s.stored && !slices.Contains(sub.abandoned, own) {
		sub.abandoned = append(sub.abandoned, own)
	}
	return mqtt.Success
}

func (sub *subscriber) refuseFilter(ch *change, i int, err *mqtt.Error) {
	ch.added[i], ch.reasons[i], ch.refusal = nil, err.Reason, err.Text
	sub.note("refused a subscription", err)
}

// refuse ends a subscription whose position cannot be had. One that the client believes in takes the connection with it.
func (sub *subscriber) refuse(s *subscription, err *mqtt.Error) {
	for _, member := range sub.list.parts(s) {
		sub.stop(member)
	}
	if s = s.root(); s.ended {
		return
	}
	if s.granted || len(sub.changes) == 0 {
		sub.owner.dismiss(err)
		return
	}
	for _, ch := range sub.changes {
		for i, added := range ch.added {
			if added == s || added != nil && s.isShare() && added.deal == s.deal {
				sub.refuseFilter(ch, i, err)
			}
		}
	}
}

// changesToStore puts the changes into a command, if all positions are open, and those of ended
// subscriptions are up to date. It returns how many those are.
func (sub *subscriber) changesToStore(part *wire.MQTTCommand) int {
	waits := func(s *subscription) bool { return !s.opened() || s.seeksEnd() || s.ended && sub.positionLags(s) }
	if len(sub.changes) == 0 || sub.conn.ending || sub.changes[len(sub.changes)-1].reasons == nil || slices.ContainsFunc(sub.list, waits) {
		return 0
	}
	sub.putList(part)
	return len(sub.changes)
}

// listToStore puts the list into a command if positions wait for that, and returns their subscriptions.
func (sub *subscriber) listToStore(part *wire.MQTTCommand) (listed []*subscription) {
	for _, s := range sub.list {
		if s.unlisted && !sub.conn.ending {
			listed = append(listed, s)
		}
	}
	if sub.givesUpShares() || len(listed) > 0 || sub.relist && sub.conn.spoke && !sub.conn.ending {
		sub.putList(part)
	}
	return listed
}

func (sub *subscriber) putList(part *wire.MQTTCommand) {
	part.Subscribes, part.Subscriptions, sub.relist = sub.conn.persistent || sub.resumed, sub.list.current(), false
}

// grant lets a subscription read. One without a position begins after a commit number of the session's group.
func (l subscriptionList) grant(s *subscription, commit wire.Commit) {
	for _, member := range l.parts(s) {
		member.granted = true
	}
	if len(s.positions) == 0 {
		s.beginAfter(commit)
	}
}

// changeStored answers the first change.
func (sub *subscriber) changeStored(commit wire.Commit) {
	if sub.conn.ending {
		return
	}
	ch := sub.changes[0]
	reasons := slices.Concat(ch.reasons, slices.Repeat([]mqtt.Reason{mqtt.OverQuota}, ch.more))
	sub.out.Write = sub.writer.SubAck(sub.out.Write, ch.answer, ch.id, reasons, ch.refusal)
	for _, s := range ch.added {
		if s != nil && !s.granted {
			sub.list.grant(s, commit)
		}
	}
	for _, s := range ch.recalled {
		sub.beginRecall(s, commit)
	}
	if sub.changes = sub.changes[1:]; len(sub.changes) == 0 {
		sub.changes, sub.abandoned = nil, nil // the session has listed them as its leftovers
	}
}
