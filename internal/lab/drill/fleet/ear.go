package fleet

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/lab/drill/audit"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// An ear has a request of each of these kinds under way, at most. The first earPosts are its registrations.
const (
	earPosts = 3

	collecting  = earPosts
	positioning = collecting + 1
	earRequests = positioning + 1
)

// earPatience is how long an ear first waits for an answer. It doubles after every third try.
const earPatience = time.Second

// An ear is a light listener: a gateway that is woken by UDP, as docs/reference/firmware.md describes. It registers
// at three edges, collects each command when it is woken, and confirms it. Asleep it takes about 100 bytes.
type ear struct {
	id       scenario.ID // of the gateway whose link it has
	valve    uint32      // if it is a gateway of an [[orders]] table, one more than its number there
	keys     seal.Keys
	place    wire.Place
	made     wire.Commit // of its position; 0 until that is open
	acted    wire.Commit // the last command that it has carried out
	heard    record.Sequence
	awake    *awakeEar // nil while it has no request under way
	lead     earLead
	messages uint32 // on its link
	table    uint8
	quiet    [earPosts]bool     // its latest registration there asked for no answer
	edges    [earPosts]uint8    // at which it registers
	edge     uint8              // to which its other requests go
	serials  [earRequests]uint8 // tell a reply to the latest request of each kind
}

type awakeEar struct {
	sender   *seal.Sender
	prefix   []byte
	requests [earRequests]earRequest
	newest   wire.Commit             // of which it has been told
	lapsed   [earPosts]bool          // it registers again once it has caught up
	wokenAt  [earPosts]time.Duration // by the first copy of a wake-up, or 0
	alarm    time.Duration
}

type earRequest struct {
	due   time.Duration // of the next try; 0 if there is no such request
	began time.Duration
	tries int
	edge  uint8
}

func (a *awakeEar) paddedSize() int { return a.sender.Pass().MaxFrame() - seal.MaxDatagram*2/3 }

func (e *ear) hasPost(edge uint8, among int) bool { return slices.Contains(e.edges[:among], edge) }

// rouse returns what an ear needs in order to send.
func (c *crowd) rouse(i uint32) *awakeEar {
	e, m := &c.ears[i], c.x.mint
	if e.awake != nil {
		return e.awake
	}
	now, who := uint32(m.at.Unix()), c.identity(e)
	holder := seal.Holder{Name: who.Name, Topics: who.Topics, Follow: who.Follow, Issued: m.issued(), Expires: now + mintedLife, Format5: true}
	pass := seal.Pass{Keys: e.keys}
	pass.Ticket, pass.End = m.ring.Issue(now, &holder, &e.keys, c.x.fill)
	e.awake = &awakeEar{sender: seal.NewSender(pass, 1, c.fillNonce), prefix: []byte(who.Follow[0])}
	c.busy++
	return e.awake
}

// boot has an ear read and register afresh. One that has lost its memory opens its position first.
func (c *crowd) boot(i uint32, blank bool) {
	a := c.rouse(i)
	for post := range min(earPosts, len(c.shard.edges)) {
		a.lapsed[post] = true
	}
	if c.look(i); blank {
		c.ears[i].made = 0
		c.ask(i, positioning)
	}
	c.step(i)
}

func (c *crowd) look(i uint32) { c.ask(i, collecting) }

// ask replaces a request.
func (c *crowd) ask(i uint32, kind int) {
	c.ears[i].serials[kind] += 8
	c.rouse(i).requests[kind] = earRequest{due: 1, began: c.x.clock.Now()}
}

// register replaces a registration, quietly where the Go client would.
func (c *crowd) register(i uint32, post int) {
	e, a := &c.ears[i], c.ears[i].awake
	e.quiet[post] = a.wokenAt[post] != 0 && c.x.clock.Now() < a.wokenAt[post]+earPatience && (e.edges[post] != e.edge || e.lead.is(post)) && e.made != 0
	a.lapsed[post], a.wokenAt[post] = false, 0
	if c.ask(i, post); e.quiet[post] {
		c.send(i, post)
		a.requests[post].due = 0
	}
}

// step sends what is due, and lets the ear fall asleep if it can.
func (c *crowd) step(i uint32) {
	e, now := &c.ears[i], c.x.clock.Now()
	a := e.awake
	if a.requests[collecting].due == 0 && a.newest > e.place.After {
		c.look(i)
	}
	next := record.Forever
	for kind := range a.requests {
		if kind < earPosts && a.requests[collecting].due == 0 && (a.lapsed[kind] || c.tendLead(i, kind)) {
			c.register(i, kind)
		}
		if r := &a.requests[kind]; r.due != 0 && (e.made != 0 || kind == positioning) {
			if now >= r.due {
				c.send(i, kind)
				r.due, r.tries = now+earPatience<<min(r.tries/earPosts, 3), r.tries+1
			}
			next = min(next, r.due)
		}
	}
	if next == record.Forever {
		e.awake = nil
		c.busy--
	} else if a.alarm <= now || next < a.alarm {
		a.alarm = next
		c.at(next, func() {
			if a := c.ears[i].awake; a != nil && a.alarm == next {
				c.step(i)
			}
		})
	}
}

func (c *crowd) send(i uint32, kind int) {
	e, edges := &c.ears[i], len(c.shard.edges)
	a, r, edge := e.awake, &e.awake.requests[kind], &e.edge
	var m wire.Message
	switch kind {
	case collecting:
		collect := &wire.Collect{Fetch: wire.Fetch{ID: 1, Limit: 1, Prefix: a.prefix}, Size: a.paddedSize()}
		collect.SetPlace(e.place)
		m = collect
	case positioning:
		position := &wire.Position{ID: uint64(e.messages), Op: wire.PositionOpen, Name: c.positionName(e), Prefix: a.prefix, Made: cmp.Or(e.made, wire.MadeWhenever)}
		if m = position; e.made != 0 {
			position.Op = wire.PositionAdvance
			position.SetPlace(e.place)
		}
	default:
		edge = &e.edges[kind]
	}
	if r.tries > 0 && r.edge == *edge && (kind >= earPosts || edges > earPosts) {
		next := uint8((int(*edge) + 1) % edges)
		for kind < earPosts && e.hasPost(next, earPosts) {
			next = uint8((int(next) + 1) % edges)
		}
		if kind >= earPosts && edges > earPosts { // only an edge that woke it has the record in memory
			next = e.edges[(slices.Index(e.edges[:], *edge)+1)%earPosts]
		}
		if *edge = next; kind < earPosts {
			e.lead.short[kind] = false
		}
	}
	if r.edge = *edge; kind < earPosts {
		m = c.registration(i, kind)
	}
	c.transmit(i, e.serials[kind]+uint8(kind), *edge, m)
}

// transmit sends a request, whose replies will echo a byte.
func (c *crowd) transmit(i uint32, echoed, edge uint8, m wire.Message) {
	x := c.x
	binary.LittleEndian.PutUint32(c.nonce[:], i)
	c.nonce[4], x.frames = echoed, m.Append(x.frames[:0])
	datagram, to := c.ears[i].awake.sender.Seal(make([]byte, 0, 512), x.now(), 0, x.frames), x.addrs[c.shard.edges[edge]]
	c.carry(i, scenario.Request, func() { _, _ = x.sockets[i%sharedSockets].WriteToUDPAddrPort(datagram, to) }) // a link loses what it cannot send
}

// replied takes a datagram that has come over an ear's link.
func (c *crowd) replied(i uint32, echoed uint8, datagram []byte) {
	e, kind := &c.ears[i], int(echoed%8)
	if kind < earPosts && e.quiet[kind] && echoed-uint8(kind) == e.serials[kind]-8 { // the wake-up again, so its registration was lost
		c.rouse(i).lapsed[kind] = true
		c.step(i)
		return
	}
	if kind >= earRequests || echoed-uint8(kind) != e.serials[kind] || e.awake == nil && kind >= earPosts {
		return
	}
	a := c.rouse(i)
	defer c.step(i)
	frame, r := a.sender.Tap().Open(datagram), &a.requests[kind]
	var news wire.News
	var delivery wire.Delivery
	var positioned wire.Positioned
	switch {
	case frame == nil || frame.Type() == wire.TypeHeld || kind >= earPosts && r.due == 0:
	case frame.Type() == wire.TypeNews && news.Decode(frame.Body()) == nil && (news.Result == wire.OK || r.due == 0):
		if r.due == 0 && news.Seen && !news.Registered && news.MayBeQuiet {
			a.wokenAt[kind] = c.x.clock.Now()
		}
		if r.due = 0; news.Seen && (!news.Registered || news.Newest > e.place.After) && a.requests[collecting].due == 0 {
			e.edge = e.edges[kind]
		}
		a.newest, a.lapsed[kind], e.lead.short[kind] = max(a.newest, news.Newest), a.lapsed[kind] || !news.Registered, news.Short
	case frame.Type() == wire.TypeDelivery && delivery.Decode(frame.Body()) == nil && delivery.Result == wire.OK:
		if kind < earPosts {
			c.brought(i, kind, &delivery)
		} else {
			c.delivered(i, &delivery, r.began)
		}
	case frame.Type() == wire.TypePositioned && positioned.Decode(frame.Body()) == nil && positioned.Result == wire.OK:
		if room := c.roomOf(e); room != nil {
			room.confirmed(int(e.valve-1), uint64(positioned.Commit))
		}
		if r.due = 0; e.made == 0 {
			e.made, e.place = positioned.Made, positioned.Place()
			if first := c.x.mint.greetings[0].Commit; e.place.After < first {
				e.place = wire.Place{After: first} // what is older is of another run
			}
		}
	case cmp.Or(delivery.Result, positioned.Result, wire.RetryLater) == wire.RetryLater && frame.Type() != wire.TypeError && frame.Type() != wire.TypeTooLarge:
		r.due = min(r.due, c.x.clock.Now()+earPatience/8<<min(r.tries, 6))
	default:
		c.found.Add(audit.ConsumerWrong, "light listener %d was answered by frame type %d, with %v", e.id.Index(), frame.Type(), cmp.Or(delivery.Result, positioned.Result))
		*a = awakeEar{}
	}
}

// delivered takes the answer to a read that began at some time.
func (c *crowd) delivered(i uint32, m *wire.Delivery, began time.Duration) {
	e := &c.ears[i]
	if e.awake.requests[collecting].due = 0; m.Through >= e.place.After {
		e.place = m.Place()
	}
	if !m.CaughtUp {
		c.look(i)
	}
	var r wire.Record
	if _, err := r.NextStamped(m.Data); m.Count == 0 || err != nil || scenario.IsEarlier(r.Payload) {
		return
	}
	c.ask(i, positioning)
	e.lead.untold = [earPosts]bool{true, true, true}
	from := time.Unix(0, r.Time)
	if _, back := c.away(i); back.After(from) {
		from = back
	}
	if room := c.roomOf(e); room != nil {
		acted := time.Now()
		if r.Life <= c.x.clock.Now()-began {
			acted = time.Time{} // it has had the payload, and does not act on it
		}
		room.heard(int(e.valve-1), r.Payload, uint64(r.Commit), acted, time.Since(from))
		return
	}
	if r.Commit <= e.acted && len(c.gaps[i]) > 0 {
		return // it was reset before it had confirmed this
	}
	e.acted = r.Commit
	audit.Extend(&e.heard, &audit.Record{
		Commit: uint64(r.Commit), Topic: string(r.Topic), Offset: r.Offset, Credential: string(r.Credential),
		Session: uint64(r.Session), Request: uint64(r.Request), Payload: r.Payload,
	})
	if c.shard.now() >= scenario.Seconds(c.shard.s.Warmup) {
		c.shard.noteHeard(&c.results[e.table], int(e.table), time.Since(from))
	}
}
