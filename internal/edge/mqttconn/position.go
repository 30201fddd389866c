package mqttconn

import (
	"math"
	"slices"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A gateway has one position for each filter, which outlives its sessions, so that no way of connecting
// can lose a command. Each of its sessions moves that. A persistent session has a position of its own
// as well, so that it misses nothing that another has acknowledged. A consumer's has only its own.
// A gateway's client that lacks such a position goes back to its wire.MQTTMark.
type position struct {
	name    string
	own     bool // it ends with the session's subscription
	opened  bool
	fromOld bool // it is made at the oldest record, since some beyond the shared position are gone
	untold  bool // when it was opened, it had passed a gap of which no client had been told
	made    wire.Commit
	commit  wire.Commit
	place   wire.Place  // at which it was opened
	asked   wire.Commit // by the last advance, which a full disk may grant without moving the position
	// unsubscribed says that the cluster has been told that the subscription has ended. asksThat is for the last advance.
	unsubscribed, asksThat bool
	request                request
	deleted                wire.Commit // its last deletion that the cluster has told of: see undoes
	notInherited           bool        // a salvage has lost the copy that its group had from a split
}

// namePositions gives none to a subscription that begins at the present. A shared one comes first.
func (sub *subscriber) namePositions(s *subscription) {
	own := wire.MQTTPosition(new(wire.KeyOf(sub.config.Name)), sub.conn.client, s.Filter)
	if sub.config.Gateway {
		s.positions, own = []position{{name: wire.MQTTSharedPosition(s.Filter)}}, wire.MQTTSessionPositionOf(sub.conn.client, s.Filter).Name()
	}
	if s.stored {
		s.positions, s.unlisted = append(s.positions, position{name: own, own: true}), true
	}
}

// narrowing returns the subscription's filter if some topic of its prefix does not match.
func (s *subscription) narrowing() []byte {
	if len(s.prefix) > 0 && s.match[len(s.prefix):] == "#" {
		return nil
	}
	return []byte(s.match)
}

// owesFarewell reports whether a gateway's shared position has yet to be told that its subscription has ended.
func (sub *subscriber) owesFarewell(s *subscription, p *position) bool {
	return s.ended && !p.unsubscribed && len(s.unacknowledged) == 0 && !sub.conn.ousted && sub.list.find(s.Filter) == nil
}

// owesNotice reports whether the client has yet to learn of a gap that begins before a commit number. MQTT 3.1.1 has no way to tell it.
func (sub *subscriber) owesNotice(s *subscription, through wire.Commit) bool {
	return sub.writer.Version == mqtt.V5 && s.untoldAfter() < through
}

// cannotTell reports whether a client of MQTT 3.1.1 has missed records. Its position keeps that for the operator.
func (sub *subscriber) cannotTell(s *subscription) bool {
	return sub.writer.Version != mqtt.V5 && s.hasMissed
}

const noMark = wire.Commit(math.MaxUint64)

func (s *subscription) recallMark(marks []wire.MQTTMark) {
	if commit, found := wire.FindMQTTMark(marks, wire.MQTTFilterHash(s.Filter)); found {
		s.mark = commit
	}
}

// raiseMarks returns the marks for a command or a check. Nobody comes back for those of an identifier that the edge has assigned.
func (sub *subscriber) raiseMarks() []wire.MQTTMark {
	if !sub.config.Gateway || sub.conn.ousted || sub.conn.saidLast && sub.conn.assigned != "" {
		return nil
	}
	for _, s := range sub.list {
		if s.started {
			commit := max(s.settled, s.delivered())
			if sub.owesNotice(s, commit) {
				commit = s.untoldAfter() // a mark holds no record, so it can wait there
			}
			sub.marks = wire.RaiseMQTTMark(sub.marks, wire.MQTTMark{Filter: wire.MQTTFilterHash(s.Filter), Commit: commit})
		}
	}
	return sub.marks
}

func (s *subscription) opened() bool {
	return !slices.ContainsFunc(s.positions, func(p position) bool { return !p.opened })
}

// start decides where reading begins, once it can. A new subscription of a gateway need not wait for its own position.
func (s *subscription) start() {
	if s.started || len(s.positions) == 0 || !s.positions[0].opened || s.resumed && !s.opened() {
		return
	}
	s.started, s.at.After, s.made = true, s.positions[0].commit, s.positions[0].made
	if last := s.positions[len(s.positions)-1]; s.resumed && !last.fromOld {
		s.at.After = min(s.at.After, last.commit)
	} else {
		s.at.After = min(s.at.After, s.mark)
	}
	s.at.Place = s.placeAt(s.at.After)
	s.settled, s.from = s.at.After, s.at.After
	if slices.ContainsFunc(s.positions, func(p position) bool { return p.untold }) {
		s.gap, s.hasMissed = gap{open: true, after: s.from}, true
	}
}

// placeAt adds to a commit number the id of a view of its history, if the subscription knows one.
func (s *subscription) placeAt(number wire.Commit) wire.Place {
	if number <= s.at.After && s.at.View != 0 {
		return wire.Place{View: s.at.View}.At(number)
	}
	if i := slices.IndexFunc(s.positions, func(p position) bool { return p.place.After == number }); i >= 0 {
		return s.positions[i].place
	}
	return wire.Place{After: number}
}

// delivered returns how far the client has acknowledged the records, and any word of a gap among them.
func (s *subscription) delivered() wire.Commit {
	through := s.taken
	if len(s.unacknowledged) > 0 {
		through = s.unacknowledged[0].after
	}
	return through
}

func (sub *subscriber) positionLags(s *subscription) bool {
	return slices.ContainsFunc(s.positions, func(p position) bool {
		return p.opened && (s.settled > p.commit || !sub.conn.ousted && s.delivered() > p.commit || sub.owesFarewell(s, &p))
	})
}

func (sub *subscriber) storingPositions() bool {
	return slices.ContainsFunc(sub.list, sub.positionLags)
}

// awaitsAdvance reports whether anything waits for the subscription's positions to move. A gateway's advance acknowledges a command,
// and the end of a connection or a subscription waits for its last. So do the ids of QoS 2, and a share's next member.
func (sub *subscriber) awaitsAdvance(s *subscription) bool {
	return sub.config.Gateway || sub.conn.ending || s.ended || !s.isDealt() || len(sub.outgoing) > 0
}

// keepPositions opens the positions, or raises them over what the client acknowledged while it had the session.
func (sub *subscriber) keepPositions(s *subscription) {
	for len(s.positions) > 0 && s.started && sub.checks.checked(s.claimTicket) {
		s.settled = max(s.settled, s.claimed)
		if s.delivered() <= s.settled || s.behind && !s.isShare() && !sub.awaitsAdvance(s) && !sub.wakeAt(s.claimedAt+backlogClaims) {
			break
		}
		s.claimed, s.claimedAt, s.claimTicket = s.delivered(), sub.now, sub.checks.askCheck()
	}
	for i := range s.positions {
		p := &s.positions[i]
		m := wire.Position{Op: wire.PositionAdvance, Commit: s.settled, Made: p.made}
		if !p.opened {
			m = wire.Position{Op: wire.PositionOpen, Commit: s.end, Made: sub.undoes(p)}
		}
		if !p.opened && i > 0 && !p.fromOld {
			m.Commit = max(min(s.positions[0].commit, s.mark), s.settled)
		}
		if m.Unsubscribed = s.settled >= s.delivered() && sub.owesFarewell(s, p); m.Unsubscribed {
			m.Commit = max(m.Commit, p.commit)
		}
		m.Optional = p.opened && !sub.awaitsAdvance(s)
		wanted := p.opened && (s.settled > p.commit || m.Unsubscribed) || !p.opened && sub.mayOpen(s, i)
		if sub.mayAsk(&p.request, wanted, sub.elsewhere(s)) {
			m.ID, m.Name, m.Prefix, m.Filter = sub.send(&p.request), []byte(p.name), s.prefix, s.narrowing()
			if !p.opened {
				m.Filter = []byte(s.match) // a position of format 4 must learn even that the filter leaves nothing out
			}
			m.SetPlace(s.placeAt(m.Commit))
			m.Untold = sub.owesNotice(s, m.Commit) || sub.cannotTell(s)
			if p.opened {
				m.Unhanded = sub.outgoing.unhanded(s, p.commit, m.Commit)
			}
			p.asked, p.asksThat = m.Commit, m.Unsubscribed
			if p.own && !p.opened { // until now nothing moved the position of an earlier subscription with this filter
				sub.spare(wire.MQTTSessionPositionOf(sub.conn.client, s.Filter))
			}
			sub.ask(s.group, &m)
		}
	}
}

// undoes returns the commit number through which an open may undo a position's deletions. A later connection may have deleted a gateway's
// own position for good, so that is a number after which this connection is known to have had the session.
func (sub *subscriber) undoes(p *position) wire.Commit {
	if !sub.config.Gateway || !p.own {
		return wire.MadeWhenever
	}
	return max(p.deleted, sub.grantedAt())
}

// grantedAt returns a commit number of the positions' group, after which the connection is known to have had the session.
func (sub *subscriber) grantedAt() wire.Commit {
	if sub.config.ReadsElsewhere {
		return 1
	}
	return wire.Commit(sub.conn.session)
}

func (sub *subscriber) mayOpen(s *subscription, i int) bool {
	switch {
	case sub.conn.ending && (!s.inherited || len(sub.changes) == 0): // see awaitsStart
		return false
	case s.positions[i].own && s.unlisted || s.seeksEnd():
		return false
	case i == 0:
		return s.trunk == nil || sub.groups.nameBranch(s)
	}
	return s.positions[0].opened && (s.resumed || !sub.awaitsSweep(s) && sub.deleting.id == 0)
}

// awaitsSweep reports whether leftovers must go before a subscription opens its own position. Those of other
// filters need not if a full disk has put them off, since that position may exist already, and hold the log.
func (sub *subscriber) awaitsSweep(s *subscription) bool {
	return len(sub.unswept) > 0 && (!sub.sweepPutOff || slices.Contains(sub.unswept, wire.MQTTSessionPositionOf(sub.conn.client, s.Filter)))
}

// mayAsk reports whether an operation on a position can be sent now. If the last has had no answer,
// that ends the connection only if its messages go to the same group.
func (sub *subscriber) mayAsk(r *request, wanted, elsewhere bool) bool {
	switch {
	case r.id == 0:
		return wanted && sub.checks.checked(r.ticket) && sub.wakeAt(r.at)
	case !sub.wakeAt(r.at + answerPatience):
		return false
	case !elsewhere:
		sub.owner.abort(errUnanswered)
		return false
	}
	*r = request{}
	return wanted
}

func (sub *subscriber) ask(group int, m *wire.Position) {
	sub.out.Positions = append(sub.out.Positions, Position{group, *m})
	sub.wakeAt(sub.now + answerPatience)
}

func (sub *subscriber) takePositioned(m *wire.Positioned) {
	if sub.sweeping.id == m.ID {
		sub.swept(m)
		return
	}
	if sub.deleting.id == m.ID {
		sub.deletedAbandoned(m)
		return
	}
	for _, s := range sub.list {
		if i := slices.IndexFunc(s.positions, func(p position) bool { return p.request.id == m.ID }); i >= 0 {
			sub.positioned(s, i, m)
			return
		}
	}
}

func (sub *subscriber) positioned(s *subscription, i int, m *wire.Positioned) {
	p := &s.positions[i]
	p.request = request{}
	switch {
	case m.Result == wire.OK && !p.opened:
		p.opened, p.made, p.commit, p.place, p.untold = true, m.Made, m.Commit, m.Place(), m.Untold
		s.start()
	case m.Result == wire.OK:
		p.commit, p.unsubscribed = max(p.commit, p.asked), p.asksThat
	case i > 0 && !p.opened && m.Result == wire.RetryLater && m.Commit > p.deleted:
		p.deleted, p.request = m.Commit, request{ticket: sub.checks.askCheck()}
	case i > 0 && !p.opened && (m.Result == wire.RetryLater || m.Result == wire.NotFound):
		// The check is for a later connection, which may have deleted it for good.
		s.putOff, p.request = true, request{at: sub.now + retryPause, ticket: sub.checks.askCheck()}
		if m.Result == wire.NotFound { // it does not exist, and a full disk has no room for it
			s.resumed = false
			s.start()
		}
	case i > 0 && !p.opened && m.Result == wire.Refused && len(sub.unswept) > 0: // the leftovers will make room
		s.putOff, p.request = true, request{at: sub.now + retryPause, ticket: sub.checks.askCheck()}
	case m.Result == wire.RetryLater || m.Result == wire.Deferred:
		p.request.at = sub.now + retryPause
	case m.Result == wire.Conflict && sub.config.Gateway && s.WithParent: // the position cannot take in the parent topic
		s.WithParent = false
		s.prefix = []byte(prefixOf(&s.MQTTSubscription))
	case m.Result == wire.Conflict && sub.config.Gateway && p.opened:
		// Ending at once leaves the session its deliveries, which this position has not passed.
		sub.owner.abort(mqtt.Errorf(mqtt.Unavailable, "another session has added the parent topic to position %q, so the client must connect again", p.name))
	case m.Result == wire.Invalid && i > 0 && s.mark != noMark:
		s.mark = noMark // a restore or a salvage has lost that part of the log
	case m.Result == wire.Truncated && s.fromEnd && !p.opened:
		s.end = 0
	case m.Result == wire.Truncated && i > 0 && !p.fromOld:
		p.fromOld = true
	case m.Result == wire.Forbidden && s.trunk != nil && !p.opened && !p.notInherited:
		p.notInherited = true
	case m.Result == wire.Refused:
		sub.refuse(s, mqtt.Errorf(mqtt.OverQuota, "%q has as many named positions as it may; an operator can delete those of old subscriptions, or discard their topics", sub.config.Name))
	case p.opened && s.granted: // an operator or a salvage has taken it, and the next connection opens it anew
		sub.refuse(s, mqtt.Errorf(mqtt.Unavailable, "position %q was answered %v", p.name, m.Result))
	default:
		sub.refuse(s, mqtt.Errorf(mqtt.Unsupported, "position %q was answered %v", p.name, m.Result))
	}
}

// A deletion deletes positions of the session's own, one at a time. A later connection may have made one anew, so the cluster
// spares any that was made after a number which the request gives. The connection then checks its session before it gives a higher one.
type deletion struct {
	request
	spared wire.Commit // when the last position that was spared had been made
}

func (sub *subscriber) askDeletion(d *deletion, position wire.MQTTSessionPosition) {
	sub.ask(0, &wire.Position{ID: sub.send(&d.request), Op: wire.PositionDelete, Commit: max(d.spared, sub.grantedAt()), Name: []byte(position.Name())})
}

// deleted takes the answer, and reports whether the position is gone.
func (sub *subscriber) deleted(d *deletion, m *wire.Positioned) (gone bool) {
	switch {
	case m.Result == wire.RetryLater:
		d.request = request{at: sub.now + retryPause, ticket: sub.checks.askCheck()} // an ousted connection must not go on trying
	case m.Result == wire.OK && m.Commit != 0:
		*d = deletion{request{ticket: sub.checks.askCheck()}, m.Commit}
	default:
		d.request = request{}
		return true
	}
	return false
}

// leftovers are the positions that the connection must delete: see wire.MQTTSession.Leftovers.
type leftovers struct {
	unswept     []wire.MQTTSessionPosition // as the session lists them
	queued      int                        // how many of the first have joined the queue
	queue       []wire.MQTTSessionPosition // those of them that are not gone yet
	sweeping    deletion
	sweepPutOff bool
}

// setLeftovers takes the session's list, which only grows until a command says that it is swept.
func (l *leftovers) setLeftovers(list []wire.MQTTSessionPosition) { l.unswept = list }

func (l *leftovers) forgetLeftovers() { *l = leftovers{} }

func (l *leftovers) hasLeftovers() bool { return len(l.unswept) > 0 }

func (l *leftovers) sweptAll() bool {
	return l.queued > 0 && l.queued == len(l.unswept) && len(l.queue) == 0
}

func (sub *subscriber) sweep() {
	if sub.queued < len(sub.unswept) {
		sub.queue, sub.queued = append(sub.queue, sub.unswept[sub.queued:]...), len(sub.unswept)
	}
	if sub.mayAsk(&sub.sweeping.request, len(sub.queue) > 0, sub.config.ReadsElsewhere) {
		sub.askDeletion(&sub.sweeping, sub.queue[0])
	}
}

func (sub *subscriber) swept(m *wire.Positioned) {
	switch {
	case sub.deleted(&sub.sweeping, m):
		sub.queue = sub.queue[1:]
	case m.Result == wire.RetryLater:
		// It goes to the end, since the cluster may have room to delete another but not this one.
		sub.queue, sub.sweepPutOff = append(sub.queue[1:], sub.queue[0]), true
	}
}

// abandonment is the positions of a gateway's session whose UNSUBSCRIBEs have yet to be stored. Such a position may be what
// fills the disk, while the UNSUBSCRIBE waits for a message or an advance that needs room. The connection then deletes it first.
type abandonment struct {
	abandoned []wire.MQTTSessionPosition
	deleting  deletion
	deletes   wire.MQTTSessionPosition // by that request
}

func (sub *subscriber) deleteAbandoned() {
	wanted := len(sub.abandoned) > 0 && (sub.config.ReadsFull() || sub.owner.commandUnderWay().hasMessagesPutOff()) && !sub.conn.ending
	if wanted && sub.deleting.request == (request{}) {
		sub.deleting.ticket = sub.checks.askCheck() // a later connection may want the position
	}
	if sub.mayAsk(&sub.deleting.request, wanted, sub.config.ReadsElsewhere) {
		// It goes to the end, since the cluster may have room to delete another but not this one.
		sub.deletes, sub.abandoned = sub.abandoned[0], append(sub.abandoned[1:], sub.abandoned[0])
		sub.askDeletion(&sub.deleting, sub.deletes)
	}
}

func (sub *subscriber) deletedAbandoned(m *wire.Positioned) {
	if sub.deleted(&sub.deleting, m) {
		sub.spare(sub.deletes)
	}
}

// spare takes a position off the list of those to delete.
func (a *abandonment) spare(position wire.MQTTSessionPosition) {
	a.abandoned = slices.DeleteFunc(a.abandoned, func(other wire.MQTTSessionPosition) bool { return other == position })
}
