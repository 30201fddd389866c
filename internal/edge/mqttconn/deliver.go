package mqttconn

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// So many messages may await their PUBACK if the client gives no Receive Maximum, and at most if it does.
	defaultSendWindow, maxSendWindow = 256, 1 << 14
	// A position waits at the oldest message that is not acknowledged, so all later ones would come again after a reconnection. Once
	// maxOvertaken of those are acknowledged the subscription waits too, and after overduePatience the connection is closed.
	maxOvertaken, overduePatience = 1024, 30 * time.Second
	// A subscription has one answer at a time, of about so many bytes. Gateways are many, and their records few.
	gatewayBytes, consumerBytes = 8 << 10, 256 << 10
	// Each answer waits for a commit, so a consumer that took the last one within quickAnswer gets up to backlogBytes.
	backlogBytes, quickAnswer = 1 << 20, 50 * time.Millisecond
	// While its answers are large, its position moves once in backlogClaims. Each move costs two commits, and the next answer would wait for those.
	backlogClaims = 20 * time.Millisecond
	// fetchWait is how long a read waits at the edge for a record.
	fetchWait = 20 * time.Minute
	// cutOffGap is more than lies between two answers of an edge that stays cut off.
	cutOffGap = 5 * time.Second
	// startPatience is how long records wait for another subscription to begin reading.
	startPatience = 5 * time.Second
)

// A subscription is a reader of what its filter's topics begin with.
type subscription struct {
	wire.MQTTSubscription
	branch
	sharing
	match   string // its filter, without any $share/NAME/
	reader  uint32
	prefix  []byte
	began   time.Duration
	granted bool // the client has been told so
	resumed bool // an earlier connection made it, and may have made its own position
	stored  bool // the session keeps it
	ended   bool // by an UNSUBSCRIBE
	putOff  bool // the making of its own position has been

	inherited bool // the session had it before this connection
	isNew     bool // its client has not had it before, as far as the session knows
	deferred  bool // see followsInherited

	mark      wire.Commit // where its client last stood, or noMark: see position
	positions []position
	unlisted  bool // the session does not have the subscription yet, so its own position must wait
	// The positions may go as far as settled, and to claimed once its ticket has passed.
	settled, claimed wire.Commit
	claimedAt        time.Duration
	claimTicket      ticket

	started   bool // at and made are known
	made      wire.Commit
	from      wire.Commit // where it began on this connection
	reading   bool        // it is sent its records, once it has started
	fetching  request
	prompt    bool          // that read does not wait for a record
	at        cursor.Reader // the end of the last answer
	accepted  wire.Commit   // as that answer gave it
	records   []byte        // of that answer, and not yet sent
	askedAt   time.Duration // for that answer; its records' lives count from then
	ticket    ticket        // which they wait for
	gaveBack  bool          // see GiveBack; until the client keeps up again
	behind    bool          // that answer was a large one
	gap       gap
	hasMissed bool        // it has had a gap
	toldAfter wire.Commit // see sent.tells
	// taken is how far the records have been sent or passed over. Answers without records
	// leave it alone, so that an idle subscription costs the log nothing.
	taken          wire.Commit
	unacknowledged []sent        // in order
	hadBefore      wire.Unhanded // has the fleet commands that it has passed for that reason
	lastSent       wire.Commit   // the last record that the client was sent for it
	// repeatsThrough is the last record that an earlier connection can have sent, or noMark while that is not known.
	repeatsThrough wire.Commit
	awaited        uint32        // how many messages have joined unacknowledged
	overdueAt      time.Duration // when the connection is closed for the oldest of those, or 0

	recall *recall // nil unless retained messages are still to be sent
	standIns
	// retainedThrough is the last record from before the SUBSCRIBE, if that asked for retained messages, or noMark while it is not known.
	retainedThrough wire.Commit
}

// A gap is records that the client will not get, while no message has said so. A position that passes it
// keeps the notice for a later connection: see wire.Position.Untold.
type gap struct {
	open  bool
	after wire.Commit // where it begins
}

// A request is a subscription's read, or an operation on a position.
type request struct {
	id     uint64        // 0 unless it awaits its answer
	at     time.Duration // when it was sent, or else when the next may be
	ticket ticket        // which the next waits for
}

func (sub *subscriber) send(r *request) uint64 {
	sub.requests++
	*r = request{id: sub.requests, at: sub.now}
	return r.id
}

// sendAll sends what the subscriptions and the queues have ready, and returns what sendInTurn does.
func (sub *subscriber) sendAll() (first []wire.Commit) {
	// Records may come before their SUBACK. They must if that is put off, since reading them may be what frees the disk.
	cmd := sub.owner.commandUnderWay()
	putOff := len(sub.list) > 0 && (cmd != nil && cmd.putOff || sub.config.ReadsFull())
	for again := len(sub.list)+len(sub.outgoing) > 0; again; {
		for _, s := range sub.list {
			s.deferred = sub.followsInherited(s)
			// A SUBACK that is long in coming must not let the other subscriptions' records pass this one's. Nor can a SUBACK come while awaitsStart holds up a change.
			early := s.started && len(s.positions) > 0 && !s.granted && (sub.owesUnlisted(s) || sub.wakeAt(s.began+startPatience))
			s.reading = (s.granted || putOff || s.putOff || early) && !s.ended && !sub.conn.ending && !s.deferred
			if s.isShare() {
				sub.keepShare(s)
			}
			sub.noteFormer(s)
		}
		first = sub.sendInTurn()
		again = sub.sendReleases() || sub.forgetDeliveries() || sub.changeSubscriptions() ||
			slices.ContainsFunc(sub.list, func(s *subscription) bool { return s.deferred && !sub.followsInherited(s) })
	}
	return first
}

func (sub *subscriber) runSubscriptions() {
	first := sub.sendAll()
	for _, s := range sub.list {
		if s.reading && s.started {
			sub.fetch(s, first[s.group])
		} else if s.seeksEnd() && !sub.conn.ending {
			sub.seekEnd(s)
		}
		sub.watchOverdue(s)
		sub.keepPositions(s)
	}
	for i := slices.IndexFunc(sub.list, sub.isOver); i >= 0; i = slices.IndexFunc(sub.list, sub.isOver) {
		sub.list = slices.Delete(sub.list, i, i+1)
	}
}

// isOver reports whether nothing needs a subscription any longer.
func (sub *subscriber) isOver(s *subscription) bool {
	return s.ended && len(s.unacknowledged) == 0 && !sub.positionLags(s) && !sub.hasSentAhead(s)
}

// fetch reads on. If another subscription's record waits for this one to pass its commit number, the read is answered at once.
func (sub *subscriber) fetch(s *subscription, awaited wire.Commit) {
	if s.isShare() {
		awaited = 0
	}
	due := max(sub.mustPass(s), s.lastStandIn())
	prompt := awaited > s.at.After+1 || due > s.at.After || s.repeatsThrough == noMark || s.holdsMovedRecords()
	if len(s.records) > 0 || s.fetching.id != 0 && (s.prompt || !prompt) || !sub.wakeAt(s.fetching.at) {
		return
	}
	room := sub.sendRoom()
	if s.gaveBack && (!sub.checks.checked(s.ticket) || room == 0 && s.Options&mqtt.OptionQoS > 0) {
		return
	}
	s.gaveBack = s.gaveBack && room <= sub.sendWindow/2
	size := uint32(consumerBytes)
	if sub.config.Gateway || s.gaveBack {
		size = gatewayBytes
	} else if s.behind && sub.now-s.askedAt < quickAnswer {
		size = backlogBytes
	}
	m := wire.Fetch{
		ID: sub.send(&s.fetching), MaxBytes: size, Wait: uint32(fetchWait.Milliseconds()),
		Made: s.made, Prefix: s.prefix, Filter: s.narrowing(),
	}
	s.at.Ask(&m)
	if s.prompt = prompt; prompt {
		m.Wait, m.AtLeast = 0, max(awaited, due)
	}
	sub.out.Fetches = append(sub.out.Fetches, Fetch{s.reader, s.group, m, int(sub.writer.MaxSize)})
}

func (sub *subscriber) takeDelivery(m *wire.Delivery, records ...[]byte) {
	sub.noteRestore(m.WentBack)
	if m.ID == sub.review.request.id && !sub.conn.ending {
		sub.reviewed(m, slices.Concat(records...))
		return
	}
	i := slices.IndexFunc(sub.list, func(s *subscription) bool { return s.fetching.id == m.ID })
	if i < 0 || sub.conn.ending {
		return
	}
	s := sub.list[i]
	s.askedAt, s.fetching = s.fetching.at, request{}
	switch m.Result {
	case wire.OK:
		if s.seeksEnd() && s.isShare() {
			s.end = m.Head
			return
		}
		if s.seeksEnd() {
			s.beginAfter(m.Head)
			return
		}
		s.records = slices.Concat(records...)
		s.at.Take(m)
		s.accepted, s.behind = m.Accepted, len(s.records) > consumerBytes/2
		if m.CaughtUp {
			s.repeatsThrough = min(s.repeatsThrough, m.Through)
		}
		if len(s.records) > 0 {
			s.ticket = sub.checks.askCheck()
		}
		if m.Released {
			sub.out.Missed[missedGone]++
			s.noteLost()
			sub.miss(s, "some of its records were gone before it had them")
		}
		sub.makeUpForGaps(s)
		if (m.Released || s.holdsMovedRecords()) && len(s.records) == 0 {
			s.taken = s.at.After
		}
	case wire.Truncated:
		s.at.Skip() // so the next answer passes over what is gone, and says so
		sub.miss(s, "some of its records were gone before it had them")
	case wire.RetryLater:
		s.fetching.at = sub.now + retryPause
		if m.Elsewhere && !sub.elsewhere(s) {
			sub.cutOff()
		}
	default:
		sub.readRefused(s, m)
	}
}

func (sub *subscriber) readRefused(s *subscription, m *wire.Delivery) {
	if m.Foreign && s.at.After == s.mark { // a restore or a salvage has lost that part of the log
		s.at.Place, s.from, s.mark = m.Place(), m.Floor, noMark
		return
	}
	if m.Result == wire.Damaged {
		sub.owner.dismiss(mqtt.Errorf(mqtt.Unavailable, "reading %q: %s", s.prefix, m.Data))
		return
	}
	reason := mqtt.Unsupported
	if m.Foreign {
		reason = mqtt.Unavailable // the next connection starts from a position of the new history
	}
	sub.owner.dismiss(mqtt.Errorf(reason, "reading %q was answered %v", s.prefix, m.Result))
}

func (sub *subscriber) hasUnsent(reader uint32) bool {
	return slices.ContainsFunc(sub.list, func(s *subscription) bool { return s.reader == reader && len(s.records) > 0 })
}

func (sub *subscriber) giveBack(reader uint32) {
	for _, s := range sub.list {
		if s.reader == reader && s.forgetUnsent() {
			s.gaveBack = true
		}
	}
}

// forgetUnsent has the next read begin with the records that have yet to be sent, and reports whether there were any.
func (s *subscription) forgetUnsent() bool {
	var first wire.Record
	if _, err := first.NextStamped(s.records); len(s.records) == 0 || err != nil {
		return false
	}
	s.records, s.at.After, s.at.Accepted = nil, first.Commit-1, max(s.at.Accepted, s.accepted)
	return true
}

// cutOff sends the client away once the edge has been so for longer than a failover takes.
func (sub *subscriber) cutOff() {
	if sub.cutOffUntil == 0 || sub.now > sub.cutOffUntil+cutOffGap {
		sub.cutOffFrom = sub.now
	}
	sub.cutOffUntil = sub.now
	if sub.now >= sub.cutOffFrom+answerPatience {
		sub.owner.dismiss(mqtt.Errorf(mqtt.Unavailable, "this edge has been cut off from the cluster for %v", answerPatience))
	}
}

func (sub *subscriber) miss(s *subscription, why string) {
	if s.hasMissed = true; s.gap.open {
		return
	}
	sub.noteLoss("a subscription has missed records", mqtt.Errorf(mqtt.Success, "%q goes on, though %s", s.Filter, why))
	s.gap = gap{open: true, after: s.sentThrough()}
}
