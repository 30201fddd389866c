package speedsim

import (
	"slices"
	"time"
)

const (
	// socketBytes is what the kernel holds for a connection at each end, at scale 1.
	socketBytes = 4 << 20
	// Within a site, a stream's window is sent in so many segments, which share a link with other streams' segments.
	segmentsPerWindow = 4
	// silenceLimit is how long a connection to a frozen or silent machine lasts.
	silenceLimit = 1500 * ms
)

// A stream is one direction of a TCP connection. It has a window of bytes on their way,
// which queue at the sender's link and at the receiver's with those of all other streams.
// So a slow link is shared evenly, and everything that crosses it waits longer.
type stream struct {
	w        *world
	from, to *process
	broken   bool

	unsent      fifo[message]
	unsentBytes int
	begun       int // bytes of the first unsent message that have left
	inFlight    int
	returning   fifo[acknowledgement]
	waiting     bool          // for the first of those
	losses      int           // of the next segment, at a narrowInterface
	repeatAt    time.Duration // when that is sent again
	leftAt      time.Duration // when its last segment leaves the machine

	segments    fifo[segment] // that have left, and have not been taken in
	passing     int           // how many of those are in the receiver's link
	arrived     int           // how many messages in the inbox are whole
	inbox       fifo[message]
	unreadBytes int
	reading     bool

	// These are its methods, made into values once.
	arrive, deliver, read, retry func()
}

// A message is handled by the receiving process when all of it has arrived.
type message struct {
	size   int
	handle func()
}

type segment struct{ size, messages int }

type acknowledgement struct {
	at   time.Duration
	size int
}

func newStream(from, to *process) *stream {
	s := &stream{w: from.w, from: from, to: to}
	s.arrive, s.deliver, s.read = s.enterLink, s.takeIn, s.readOne
	s.retry = func() {
		s.waiting = false
		s.pump()
	}
	return s
}

func (w *world) socketBytes() int { return max(64<<10, int(socketBytes*w.scale)) }

// onWire returns the bytes that a message is charged. A small cluster sends about as many messages
// as a large one, so their heads shrink with the links, or they alone would fill a thin one.
func (w *world) onWire(size, head int) int {
	head = min(head, size)
	return max(1, size-head+int(float64(head)*min(1, w.scale)))
}

// backlog returns the bytes that the sender's kernel has no room for.
func (s *stream) backlog() int { return max(0, s.unsentBytes-s.w.socketBytes()) }

func (s *stream) send(size int, handle func()) {
	if s.broken {
		return
	}
	s.unsent.push(message{size, handle})
	s.unsentBytes += size
	s.pump()
}

// delay returns the time that a byte travels, one way.
func (s *stream) delay() time.Duration {
	if s.from.site != s.to.site {
		return siteDelay
	}
	return hopDelay
}

func (s *stream) window() int {
	rate := capped(capped(streamRate*s.w.scale, s.from.streamCap), s.to.streamCap)
	return max(segmentsPerWindow, int(rate*(2*s.delay()).Seconds()))
}

// pump sends what the window and the receiver have room for.
func (s *stream) pump() {
	w, window := s.w, s.window()
	for s.returning.len() > 0 && s.returning.first().at <= w.now {
		s.inFlight -= s.returning.pop().size
	}
	for s.unsentBytes > 0 && !s.broken && !s.from.dead && s.unreadBytes < w.socketBytes() {
		size := min(s.unsentBytes, max(1, window/int(segmentsPerWindow*s.delay()/hopDelay)))
		if s.inFlight+size > window {
			if s.returning.len() > 0 && !s.waiting {
				s.waiting = true
				w.at(s.returning.first().at, s.retry)
			}
			break
		}
		if !s.passesInterface() {
			break
		}
		s.transmit(size)
	}
}

// passesInterface reports whether a segment gets through the sender's interface. One that is lost holds up the stream
// for two round trips. If it is lost again, the wait is leastTimeout, and then twice as long each time.
func (s *stream) passesInterface() bool {
	n, w := s.from.narrow, s.w
	switch {
	case n == nil || n == s.to.narrow:
		return true
	case w.now < s.repeatAt:
		return false
	case n.passSegment(s):
		s.losses = 0
		return true
	}
	if s.repeatAt = w.now + 4*s.delay(); s.losses > 0 {
		s.repeatAt = w.now + leastTimeout<<min(s.losses-1, 6)
	}
	s.losses++
	w.at(s.repeatAt, s.pump)
	return false
}

func (s *stream) transmit(size int) {
	m, seg := s.from.machine, segment{size: size}
	s.unsentBytes, s.inFlight, s.begun = s.unsentBytes-size, s.inFlight+size, s.begun+size
	for s.unsent.len() > 0 && s.begun >= s.unsent.first().size {
		s.begun -= s.unsent.first().size
		s.inbox.push(s.unsent.pop())
		seg.messages++
	}
	s.segments.push(seg)
	m.sentBytes += int64(size)
	m.out = max(m.out, s.w.now) + m.passage(size)
	if s.leftAt = max(s.leftAt, m.out); m.narrow != nil && m.narrow != s.to.narrow {
		s.leftAt = max(s.leftAt, m.narrow.freeAt)
	}
	s.w.at(s.leftAt+s.delay(), s.arrive)
}

// passage returns how long a segment occupies the machine's link.
func (m *machine) passage(size int) time.Duration {
	header := int(packetHeader * min(1, m.w.scale)) // segments shrink with the scale
	return packetCost + lasts(size+header, m.linkRate())
}

// enterLink follows the arrival of a segment's last byte. If the receiver's link was free
// and is no slower than the sender's, that link has passed it too.
func (s *stream) enterLink() {
	m, size := s.to.machine, s.segments.items[s.segments.head+s.passing].size
	m.in = max(m.in, s.w.now-s.from.passage(size)) + m.passage(size)
	s.passing++
	if m.in > s.w.now {
		s.w.at(m.in, s.deliver)
		return
	}
	s.takeIn()
}

func (s *stream) takeIn() {
	seg := s.segments.pop()
	s.passing--
	for range seg.messages {
		s.unreadBytes += s.inbox.items[s.inbox.head+s.arrived].size
		s.arrived++
	}
	s.returning.push(acknowledgement{s.w.now + s.delay(), seg.size})
	s.readNext()
	if s.unsentBytes > 0 {
		s.pump()
	}
}

// readNext waits for the process's lock with one message, as a connection's goroutine does.
func (s *stream) readNext() {
	if s.arrived > 0 && !s.reading {
		s.reading = true
		s.to.enter(eventCost+s.w.cost(receiveByteCost*float64(s.inbox.first().size)), s.read)
	}
}

func (s *stream) readOne() {
	if s.broken {
		return
	}
	m, full := s.inbox.pop(), s.unreadBytes >= s.w.socketBytes()
	s.arrived, s.unreadBytes, s.reading = s.arrived-1, s.unreadBytes-m.size, false
	m.handle()
	s.readNext()
	if full {
		s.pump()
	}
}

// A connection is streams between two processes that end together.
type connection struct {
	streams []*stream
	closed  bool
	onClose func()
}

// connect returns nil unless both processes are running.
func connect(a, b *process, onClose func()) *connection {
	if a.dead || a.paused || b.dead || b.paused {
		return nil
	}
	c := &connection{onClose: onClose}
	for _, m := range []*machine{a.machine, b.machine} {
		m.connections = append(slices.DeleteFunc(m.connections, func(c *connection) bool { return c.closed }), c)
	}
	return c
}

func (c *connection) stream(from, to *process) *stream {
	s := newStream(from, to)
	c.streams = append(c.streams, s)
	return s
}

func (c *connection) close() {
	if c.closed {
		return
	}
	c.closed = true
	for _, s := range c.streams {
		s.broken = true
	}
	c.onClose()
}

// closeConnections ends the machine's present connections after a delay, unless its process is running by then.
func (m *machine) closeConnections(after time.Duration) {
	p, connections := m.process, slices.Clone(m.connections)
	m.w.after(after, func() {
		if p.dead || p.paused {
			for _, c := range connections {
				c.close()
			}
		}
	})
}
