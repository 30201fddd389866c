package mqttconn

import (
	"fmt"
	"slices"
	"strconv"
	"time"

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
	granted bool // the client has been told so

	// Of its named position, if it has one.
	name        string
	unlisted    bool // the session does not have the subscription yet, so the cluster would not make the position
	opened      bool
	made        wire.Commit
	position    wire.Commit
	asked       wire.Commit // by the last advance, which a full disk may grant without moving the position
	positioning request

	fetching request
	after    wire.Commit // the end of the last answer
	onward   bool        // see wire.Delivery.Onward
	records  []byte      // of that answer, and not yet sent
	missed   bool        // records are gone, and no message has said so yet
	// taken is how far the records have been sent or passed over. Answers without records
	// leave it alone, so that an idle subscription costs the log nothing.
	taken          wire.Commit
	unacknowledged []sent // in order
	requests       uint32
}

// A request is a subscription's read or its operation on the position.
type request struct {
	id uint64        // 0 unless it awaits its answer
	at time.Duration // when it was sent, or else when the next may be
}

type sent struct {
	id     uint16
	commit wire.Commit
}

func (s *subscription) send(r *request, now time.Duration) uint64 {
	s.requests++
	*r = request{id: uint64(s.reader)<<32 | uint64(s.requests), at: now}
	return r.id
}

// delivered returns how far the position may go.
func (s *subscription) delivered() wire.Commit {
	if len(s.unacknowledged) > 0 {
		return s.unacknowledged[0].commit - 1
	}
	return s.taken
}

func (s *subscription) positionLags() bool { return s.name != "" && s.delivered() > s.position }

func (c *Conn) storingPositions() bool {
	return slices.ContainsFunc(c.list, (*subscription).positionLags)
}

func (c *Conn) runSubscriptions() {
	// Records may come before their SUBACK. They must if that is put off, since reading them may be what frees the disk.
	putOff := c.command != nil && c.command.putOff
	for _, s := range c.list {
		if (s.granted || putOff && s.name != "") && s.opened && !c.ending {
			c.sendRecords(s)
			c.fetch(s)
		}
		c.keepPosition(s)
	}
}

func (c *Conn) fetch(s *subscription) {
	if len(s.records) > 0 || s.fetching.id != 0 || !c.wakeAt(s.fetching.at) {
		return
	}
	size := uint32(consumerBytes)
	if c.config.Gateway {
		size = gatewayBytes
	}
	c.out.Fetches = append(c.out.Fetches, Fetch{s.reader, wire.Fetch{
		ID: s.send(&s.fetching, c.now), After: s.after, MaxBytes: size, Wait: uint32(fetchWait.Milliseconds()),
		Onward: s.onward, Made: s.made, Prefix: s.prefix,
	}})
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
	switch {
	case m.Result == wire.OK:
		s.records, s.after, s.onward = slices.Concat(records...), max(s.after, m.Through), m.Onward
		if m.Released {
			c.miss(s, "some of its records were gone before it had them")
		}
		if m.Released && len(s.records) == 0 {
			s.taken = s.after
		}
	case m.Result == wire.Truncated:
		s.onward = true // so the next answer passes over what is gone, and says so
	case m.Result == wire.RetryLater && !m.Elsewhere:
		s.fetching.at = now + retryPause
	case m.Result == wire.RetryLater:
		c.end(mqtt.Errorf(mqtt.Unavailable, "this edge is cut off from the cluster"))
	default:
		c.end(mqtt.Errorf(mqtt.Unsupported, "reading %q was answered %v", s.prefix, m.Result))
	}
}

func (c *Conn) miss(s *subscription, why string) {
	if !s.missed {
		c.note("a subscription has missed records", mqtt.Errorf(mqtt.Success, "%q goes on, though %s", s.Filter, why))
	}
	s.missed = true
}

func (c *Conn) sendRecords(s *subscription) {
	if len(s.records) == 0 {
		return
	}
	var r wire.Record
	for room := c.sendRoom(); len(s.records) > 0; {
		rest, err := r.NextStamped(s.records)
		switch {
		case err != nil:
			c.end(mqtt.Errorf(mqtt.Unsupported, "reading %q: %v", s.prefix, err))
			return
		case !mqtt.Matches(s.Filter, r.Topic), s.Options&mqtt.OptionNoLocal != 0 && c.wrote(&r):
		case mqtt.HasWildcard(r.Topic):
			c.miss(s, fmt.Sprintf("MQTT cannot carry record %d, whose topic %q has a wildcard", r.Commit, r.Topic))
		case s.Options&mqtt.OptionQoS > 0 && room == 0 || !c.sendRecord(s, &r):
			return
		default:
			room -= int(s.Options & mqtt.OptionQoS)
		}
		s.records, s.taken = rest, r.Commit
	}
	s.records, s.taken = nil, s.after
}

// wrote reports whether a record came from this connection. Another group's sessions have numbers of their own.
func (c *Conn) wrote(r *wire.Record) bool { return !c.config.ReadsElsewhere && r.Session == c.session }

// sendRoom returns how many more messages at QoS 1 the client will take.
func (c *Conn) sendRoom() int {
	room := c.sendWindow
	for _, s := range c.list {
		room -= len(s.unacknowledged)
	}
	return room
}

// sendRecord ends the connection, and reports false, if the record is too large for the client.
func (c *Conn) sendRecord(s *subscription, r *wire.Record) (fits bool) {
	var id uint16
	if s.Options&mqtt.OptionQoS > 0 {
		id = c.newID()
	}
	properties := []string{commitProperty, strconv.FormatUint(uint64(r.Commit), 10), releasedProperty, "true"}
	if !s.missed {
		properties = properties[:2]
	}
	c.out.Write, fits = c.writer.Publish(c.out.Write, id, r.Topic, r.Payload, properties...)
	if !fits {
		c.end(mqtt.Errorf(mqtt.TooLarge, "record %d is larger than the client's maximum packet size", r.Commit))
		return false
	}
	s.missed = false
	if id != 0 {
		s.unacknowledged = append(s.unacknowledged, sent{id, r.Commit})
	}
	return true
}

// newID returns a packet id that is not in use.
func (c *Conn) newID() uint16 {
	for {
		c.lastID++
		inUse := func(s *subscription) bool { return s.awaits(c.lastID) >= 0 }
		if c.lastID != 0 && !slices.ContainsFunc(c.list, inUse) {
			return c.lastID
		}
	}
}

func (s *subscription) awaits(id uint16) int {
	return slices.IndexFunc(s.unacknowledged, func(m sent) bool { return m.id == id })
}

// acknowledged takes a PUBACK. One for a subscription that has ended means nothing.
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

// keepPosition opens the position, or raises it over what the client has acknowledged.
func (c *Conn) keepPosition(s *subscription) {
	m := wire.Position{Op: wire.PositionAdvance, Commit: s.delivered(), Made: s.made}
	switch {
	case s.positioning.id != 0:
		if c.wakeAt(s.positioning.at + answerPatience) {
			c.abort(mqtt.Errorf(mqtt.Unavailable, "the cluster has not answered this edge for %v", answerPatience))
		}
		return
	case s.unlisted:
		return
	case !s.opened && !c.ending:
		m = wire.Position{Op: wire.PositionOpen, Made: wire.MadeWhenever}
	case !s.positionLags():
		return
	}
	if c.wakeAt(s.positioning.at) {
		m.ID, m.Name, m.Prefix, s.asked = s.send(&s.positioning, c.now), []byte(s.name), s.prefix, m.Commit
		c.out.Positions = append(c.out.Positions, m)
		c.wakeAt(c.now + answerPatience)
	}
}

// Positioned takes the answer to one of Effects.Positions.
func (c *Conn) Positioned(now time.Duration, m *wire.Positioned) {
	c.now = now
	i := slices.IndexFunc(c.list, func(s *subscription) bool { return s.positioning.id == m.ID })
	if i < 0 {
		return
	}
	s := c.list[i]
	s.positioning = request{}
	switch {
	case m.Result == wire.OK && !s.opened:
		s.opened, s.made, s.position, s.after = true, m.Made, m.Commit, m.Commit
	case m.Result == wire.OK:
		s.position = max(s.position, s.asked)
	case m.Result == wire.RetryLater:
		s.positioning.at = now + retryPause
	case m.Result == wire.Refused:
		c.refuse(s, mqtt.Errorf(mqtt.OverQuota, "%q has as many named positions as it may; an operator can delete those of old subscriptions", c.config.Name))
	default:
		c.refuse(s, mqtt.Errorf(mqtt.Unsupported, "position %q was answered %v", s.name, m.Result))
	}
}
