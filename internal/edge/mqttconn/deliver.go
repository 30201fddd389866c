package mqttconn

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// maxUnacknowledged bounds the messages at QoS 1 that await their PUBACK, unless the client asks for fewer.
	maxUnacknowledged = 256
	// A subscription has one answer at a time, of about so many bytes. Gateways are many, and their records few.
	gatewayBytes, consumerBytes = 8 << 10, 256 << 10
	// fetchWait is how long a read waits at the edge for a record.
	fetchWait = 20 * time.Minute
	// cutOffGap is more than lies between two answers of an edge that stays cut off.
	cutOffGap = 5 * time.Second
	// startPatience is how long records wait for another subscription to begin reading.
	startPatience = 5 * time.Second
	// gapHold bounds gap.holds, or a filter that seldom matches could hold the whole log.
	gapHold = 4096
)

// The user properties of a message in MQTT 5.
const (
	commitProperty   = "harrowgate-commit"
	releasedProperty = "harrowgate-released"
)

// A subscription is a reader of what its filter's topics begin with.
type subscription struct {
	wire.MQTTSubscription
	reader  uint32
	prefix  []byte
	began   time.Duration
	granted bool // the client has been told so
	resumed bool // an earlier connection made it, and may have made its own position
	stored  bool // the session keeps it
	ended   bool // by an UNSUBSCRIBE
	putOff  bool // the making of its own position has been

	mark      wire.Commit // where its client last stood, or noMark: see position
	positions []position
	unlisted  bool // the session does not have the subscription yet, so its own position must wait
	// The positions may go as far as settled, and to claimed once its ticket has passed.
	settled, claimed wire.Commit
	claimTicket      ticket

	started  bool // after and made are known
	made     wire.Commit
	reading  bool // it is sent its records, once it has started
	fetching request
	prompt   bool        // that read does not wait for a record
	after    wire.Commit // the end of the last answer
	onward   bool        // see wire.Delivery.Onward
	records  []byte      // of that answer, and not yet sent
	ticket   ticket      // which they wait for
	gaveBack bool        // see GiveBack; until the client keeps up again
	gap      gap
	// taken is how far the records have been sent or passed over. Answers without records
	// leave it alone, so that an idle subscription costs the log nothing.
	taken          wire.Commit
	unacknowledged []sent // in order
}

// A gap is records that the client will not get, while no message has said so. The position stays
// before it, so that a later connection finds it again.
type gap struct {
	open  bool
	after wire.Commit // where it begins
	holds int         // for how many more records that do not tell of it the position stays
}

// A request is a subscription's read, or an operation on a position.
type request struct {
	id     uint64        // 0 unless it awaits its answer
	at     time.Duration // when it was sent, or else when the next may be
	ticket ticket        // which the next waits for
}

type sent struct {
	id     uint16
	commit wire.Commit
	after  wire.Commit // how far the position may go until it is acknowledged
}

func (c *Conn) send(r *request) uint64 {
	c.requests++
	*r = request{id: c.requests, at: c.now}
	return r.id
}

func (c *Conn) runSubscriptions() {
	// Records may come before their SUBACK. They must if that is put off, since reading them may be what frees the disk.
	putOff := c.command != nil && c.command.putOff
	for _, s := range c.list {
		c.addSessionPosition(s)
		s.reading = (s.granted || putOff || s.putOff) && !s.ended && !c.ending
	}
	first := c.sendInOrder()
	for _, s := range c.list {
		if s.reading && s.started {
			c.fetch(s, first)
		}
		c.keepPositions(s)
	}
	c.list = slices.DeleteFunc(c.list, func(s *subscription) bool { return s.ended && len(s.unacknowledged) == 0 && !c.positionLags(s) })
}

// fetch reads on. If another subscription's record waits for this one to pass its commit number, the read is answered at once.
func (c *Conn) fetch(s *subscription, awaited wire.Commit) {
	prompt := awaited > s.after+1
	if len(s.records) > 0 || s.fetching.id != 0 && (s.prompt || !prompt) || !c.wakeAt(s.fetching.at) {
		return
	}
	room := c.sendRoom()
	if s.gaveBack && (!c.checked(s.ticket) || room == 0 && s.Options&mqtt.OptionQoS > 0) {
		return
	}
	s.gaveBack = s.gaveBack && room <= c.sendWindow/2
	size := uint32(consumerBytes)
	if c.config.Gateway || s.gaveBack {
		size = gatewayBytes
	}
	m := wire.Fetch{
		ID: c.send(&s.fetching), After: s.after, MaxBytes: size, Wait: uint32(fetchWait.Milliseconds()),
		Onward: s.onward, Made: s.made, Prefix: s.prefix,
	}
	if s.prompt = prompt; prompt {
		m.Wait, m.AtLeast = 0, awaited
	}
	c.out.Fetches = append(c.out.Fetches, Fetch{s.reader, m})
}

// Delivered takes the answer to one of Effects.Fetches, with its records in runs, and keeps none of it.
func (c *Conn) Delivered(now time.Duration, m *wire.Delivery, records ...[]byte) {
	c.now = now
	i := slices.IndexFunc(c.list, func(s *subscription) bool { return s.fetching.id == m.ID })
	if i < 0 || c.ending {
		return
	}
	s := c.list[i]
	s.fetching = request{}
	switch m.Result {
	case wire.OK:
		s.records, s.after, s.onward = slices.Concat(records...), max(s.after, m.Through), m.Onward
		if len(s.records) > 0 {
			s.ticket = c.askCheck()
		}
		if m.Released {
			c.miss(s, "some of its records were gone before it had them")
		}
		if m.Released && len(s.records) == 0 {
			s.taken = s.after
		}
	case wire.Truncated:
		s.onward = true // so the next answer passes over what is gone, and says so
		c.miss(s, "some of its records were gone before it had them")
	case wire.RetryLater:
		s.fetching.at = now + retryPause
		if m.Elsewhere && !c.config.ReadsElsewhere {
			c.cutOff()
		}
	default:
		c.readRefused(s, m)
	}
}

func (c *Conn) readRefused(s *subscription, m *wire.Delivery) {
	if m.Foreign && s.after == s.mark { // a restore or a salvage has lost that part of the log
		s.after, s.mark = m.Floor, noMark
		return
	}
	c.dismiss(mqtt.Errorf(mqtt.Unsupported, "reading %q was answered %v", s.prefix, m.Result))
}

// HasUnsent reports whether records that a reader was delivered have yet to be given to Effects.Write.
func (c *Conn) HasUnsent(reader uint32) bool {
	return slices.ContainsFunc(c.list, func(s *subscription) bool { return s.reader == reader && len(s.records) > 0 })
}

// GiveBack forgets a reader's unsent records, since others need the memory. They wait for the client's
// PUBACKs or for a check, and are read again once that wait is over.
func (c *Conn) GiveBack(reader uint32) {
	for _, s := range c.list {
		var first wire.Record
		if _, err := first.NextStamped(s.records); s.reader == reader && len(s.records) > 0 && err == nil {
			s.records, s.after, s.gaveBack = nil, first.Commit-1, true
		}
	}
}

// cutOff sends the client away once the edge has been so for longer than a failover takes.
func (c *Conn) cutOff() {
	if c.cutOffUntil == 0 || c.now > c.cutOffUntil+cutOffGap {
		c.cutOffFrom = c.now
	}
	c.cutOffUntil = c.now
	if c.now >= c.cutOffFrom+answerPatience {
		c.dismiss(mqtt.Errorf(mqtt.Unavailable, "this edge has been cut off from the cluster for %v", answerPatience))
	}
}

func (c *Conn) miss(s *subscription, why string) {
	if s.gap.open {
		return
	}
	c.noteLoss("a subscription has missed records", mqtt.Errorf(mqtt.Success, "%q goes on, though %s", s.Filter, why))
	s.gap = gap{open: true, after: s.taken}
	if c.writer.Version == mqtt.V5 { // or no message can tell of it
		s.gap.holds = gapHold
	}
}

// next returns the lowest commit number that the subscription's next record can have.
func (s *subscription) next() wire.Commit {
	var r wire.Record
	if _, err := r.NextStamped(s.records); err == nil {
		return r.Commit
	}
	return s.after + 1
}

// awaits reports whether other subscriptions' records must keep their order with this one's. One whose position
// a full disk cannot make is not waited for long, since reading the others may be what frees the disk.
func (c *Conn) awaits(s *subscription) bool {
	return !s.ended && (s.reading && s.started || !c.wakeAt(s.began+startPatience))
}

// sendInOrder merges the subscriptions' records by commit number. It returns that of the first which is left, or 0.
func (c *Conn) sendInOrder() (left wire.Commit) {
	for {
		var first *subscription
		for _, s := range c.list {
			if s.reading && len(s.records) > 0 && (first == nil || s.next() < first.next()) {
				first = s
			}
		}
		if first == nil {
			return 0
		}
		through, before := wire.Commit(math.MaxUint64), len(first.records)
		for _, s := range c.list {
			if s != first && c.awaits(s) {
				through = min(through, s.next())
			}
		}
		if c.sendRecords(first, through); len(first.records) == before {
			return first.next()
		}
	}
}

func (c *Conn) sendRecords(s *subscription, through wire.Commit) {
	if !c.checked(s.ticket) {
		return
	}
	var r wire.Record
	for room := c.sendRoom(); len(s.records) > 0; {
		rest, err := r.NextStamped(s.records)
		switch {
		case err != nil:
			c.dismiss(mqtt.Errorf(mqtt.Unsupported, "reading %q: %v", s.prefix, err))
			return
		case r.Commit > through:
			return
		case !mqtt.Matches(s.Filter, r.Topic), s.noLocal() && c.wrote(&r):
		case !mqtt.CanCarry(r.Topic):
			c.miss(s, fmt.Sprintf("MQTT cannot carry the topic %+q of record %d", r.Topic, r.Commit))
		case s.Options&mqtt.OptionQoS > 0 && room == 0:
			return
		case !c.sendRecord(s, &r):
			c.miss(s, fmt.Sprintf("record %d is larger than the client's maximum packet size", r.Commit))
		default:
			room -= int(s.Options & mqtt.OptionQoS)
		}
		s.records, s.taken, s.gap.holds = rest, r.Commit, max(0, s.gap.holds-1)
	}
	s.records, s.taken = nil, s.after
}

// wrote reports whether a record came from this client. Another group's sessions have numbers of their own.
func (c *Conn) wrote(r *wire.Record) bool {
	return !c.config.ReadsElsewhere && (r.Session == c.session || slices.Contains(c.writers, r.Session))
}

// sendRoom returns how many more messages at QoS 1 the client will take.
func (c *Conn) sendRoom() int {
	room := c.sendWindow
	for _, s := range c.list {
		room -= len(s.unacknowledged)
	}
	return room
}

// sendRecord reports false if the record is too large for the client.
func (c *Conn) sendRecord(s *subscription, r *wire.Record) (fits bool) {
	var id uint16
	if s.Options&mqtt.OptionQoS > 0 {
		id = c.newID(s, r.Commit)
	}
	properties := []string{commitProperty, strconv.FormatUint(uint64(r.Commit), 10), releasedProperty, "true"}
	const both = 4
	if !s.gap.open {
		properties = properties[:2]
	}
	// The record matters more than what is said about it.
	for ; ; properties = properties[:len(properties)-2] {
		if c.out.Write, fits = c.writer.Publish(c.out.Write, id, r.Topic, r.Payload, properties...); fits {
			break
		}
		if len(properties) == 0 {
			return false
		}
	}
	if id != 0 {
		after := s.taken
		if s.gap.holds > 0 {
			after = s.gap.after
		}
		s.unacknowledged = append(s.unacknowledged, sent{id, r.Commit, after})
	}
	if len(properties) == both {
		s.gap = gap{}
	}
	return true
}

// newID returns the packet id for a record. It depends on the record and the filter, so a message that comes again
// has the id that it had, and a PUBACK from before a reconnection means the same record. If a recent message had that id,
// whose PUBACK may yet come twice, the record gets one from the upper half, which is used for nothing else.
func (c *Conn) newID(s *subscription, commit wire.Commit) uint16 {
	const half, recent = 1 << 15, 2 * maxUnacknowledged
	seed := xxh3.HashString(s.Filter) + uint64(commit)
	id := uint16(1 + seed%(half-1))
	inUse := func(s *subscription) bool { return s.awaits(id) >= 0 }
	for ; slices.Contains(c.recentIDs, id) || slices.ContainsFunc(c.list, inUse); seed++ {
		id = half | uint16(xxh3.HashStringSeed(s.Filter, seed))
	}
	c.recentIDs = append(c.recentIDs[max(0, len(c.recentIDs)+1-recent):], id)
	return id
}

func (s *subscription) awaits(id uint16) int {
	return slices.IndexFunc(s.unacknowledged, func(m sent) bool { return m.id == id })
}

// acknowledged takes a PUBACK. One for an id that is not in use is a repeat, and means nothing.
func (c *Conn) acknowledged(p *mqtt.Packet) {
	for _, s := range c.list {
		i := s.awaits(p.ID)
		if i < 0 {
			continue
		}
		if p.Reason.Failed() {
			c.note("a client refused a record", mqtt.Errorf(p.Reason, "its commit number is %d", s.unacknowledged[i].commit))
		}
		s.unacknowledged = slices.Delete(s.unacknowledged, i, i+1)
	}
}
