// Package listen is how a gateway gets its commands without a TLS connection, without I/O.
//
// It registers at up to three edges, any of which wakes it when it has a record (post.go). So two edges
// may fail unnoticed, and it need not ask them whether they live. One may send the record itself (lead.go).
// It carries the reader's requests
// in sealed datagrams (errand.go), and learns how long its network remembers a silent connection (silence.go).
// It knows nothing of places or positions: package consumer decides what to ask, and what an answer means.
//
// After each call on a Listener the host calls Poll. Times are on the host's monotonic clock.
package listen

import (
	"math"
	"time"

	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

const never = time.Duration(math.MaxInt64)

// A Way is how a gateway learns that it has a command.
type Way uint8

// The ways.
const (
	_ Way = iota
	// ByTCP keeps a line to each edge at which it registers: see seal.LineMark.
	ByTCP
	// ByUDP needs a network that lets an edge reply after half an hour.
	ByUDP
	// ByWrites registers nowhere. The answers to the gateway's writes say whether commands wait.
	ByWrites
)

const (
	// posts is how many edges it registers at.
	posts = 3
	// Lines is how many lines it may have open. The last is for trials of the network's memory.
	Lines = posts + 1
	// UDP stands for the datagram socket, in place of a line's number.
	UDP = -1
	// A hint shows that a ticket is dead only if the ticket is youngTicket old, or no edge soon takes it. An edge may lack a new key.
	youngTicket = 10 * time.Second
)

// Config describes a Listener.
type Config struct {
	Way    Way
	Edges  int
	Prefix string
	Epoch  uint32 // the Unix time at 0 on the host's clock; it may be wrong
	Random func() uint64
	Secret seal.Random
	// Short lets an edge bring records. It is for a reader whose place moves only when it has one.
	Short bool
	// HasLines says that the host can open lines, which one that is woken ByUDP then uses if UDP is blocked.
	HasLines bool
}

// An Action is one thing that the host must do, with a line or with UDP.
type Action struct {
	Line, Edge int
	// Close ends the line's connection, and the host then reports no more of it. Dial makes a new one, to Edge.
	Close, Dial bool
	Send        []byte
}

// News is a reason to read.
type News struct {
	Newest wire.Commit
	Seen   bool // as in wire.News
}

// A Reply is what a datagram has brought for the reader.
type Reply struct {
	News
	Frame  wire.Frame    // an answer to an errand, or wire.TypeHeld; it lies in the datagram
	SentAt time.Duration // of the request that this answers
	// Brought is set if Frame is a Delivery that no errand has asked for. It is good only for a reader that stands at that place.
	Brought *wire.Place
}

// A Listener is not safe for concurrent use.
type Listener struct {
	config  Config
	now     time.Duration
	actions []Action

	sender  *seal.Sender // nil without a ticket
	gotAt   time.Duration
	doubted bool
	// hintedAt and takenAt are when it sent the first request that has got a hint since an edge took one, and the last that was taken.
	hintedAt, takenAt time.Duration
	trip              time.Duration // a mean of round trips

	order []int // its own order of the edges, so that a lost edge's listeners spread
	turn  int   // in order
	id    uint32

	posts   []post
	after   wire.Commit // the reader has all records through here; 0 while it is reading
	place   wire.Place  // the same, if a record may be brought from there; otherwise zero
	silence silence
	detour  detour
	errands [errandCount]errand
	edge    int // to which errands go
}

// New returns a listener that does nothing until it has a ticket.
func New(config Config) *Listener {
	l := &Listener{config: config, order: make([]int, config.Edges), id: uint32(config.Random())}
	for i := range l.order {
		j := int(config.Random() % uint64(i+1))
		l.order[i], l.order[j] = l.order[j], i
	}
	if l.edge = l.order[0]; config.Way != ByWrites {
		l.posts = make([]post, min(posts, config.Edges))
	}
	for i := range l.posts {
		l.posts[i], l.turn = post{number: i, edge: l.order[i]}, i
	}
	l.silence.trial.number = posts
	return l
}

func (l *Listener) clock() seal.Clock {
	return seal.Clock{Now: l.now, Unix: l.config.Epoch + uint32(l.now/time.Second)}
}

// Pass returns its ticket, or nil.
func (l *Listener) Pass() *seal.Pass {
	if l.sender == nil {
		return nil
	}
	return l.sender.Pass()
}

// SetPass gives it a ticket.
func (l *Listener) SetPass(now time.Duration, pass seal.Pass) {
	l.now, l.gotAt, l.doubted, l.hintedAt, l.sender = now, now, false, 0, seal.NewSender(pass, l.config.Edges, l.config.Secret)
	for i := range l.posts {
		l.posts[i].short, l.posts[i].state, l.posts[i].due = untold, unregistered, now // it could not open the replies to its old requests
	}
	if l.endTrial(now); l.detour.taken {
		l.changeWay()
	}
}

// DropPass forgets its ticket, and closes its lines.
func (l *Listener) DropPass() {
	l.sender, l.errands = nil, [errandCount]errand{}
	for i := range l.posts {
		l.leave(&l.posts[i])
	}
	l.endTrial(l.now)
}

// TicketWanted returns from when on it wants a new ticket.
func (l *Listener) TicketWanted(now time.Duration) time.Duration {
	if l.now = now; l.sender == nil || l.doubted {
		return now
	}
	renew := now + l.sender.Until(l.clock(), l.Pass().Renew)
	if l.hintedAt > l.takenAt {
		return min(renew, l.hintedAt+2*l.Patience())
	}
	return renew
}

// Usable reports whether it can carry errands, and wake its reader in its way.
func (l *Listener) Usable(now time.Duration) bool {
	l.now = now
	if l.sender == nil || l.sender.Until(l.clock(), l.Pass().End) <= 0 {
		return false
	}
	return l.config.Way == ByWrites && !l.doubted || l.sound() > 0
}

// Await says that the reader has every record through a commit number, and wants to
// be woken for the next. With 0 it is busy reading, and needs no new registrations.
// place is the rest of that number if the reader could take a record that is brought to it, and otherwise zero.
func (l *Listener) Await(after wire.Commit, place wire.Place) { l.after, l.place = after, place }

// Patience returns how long an answer can be expected to take.
func (l *Listener) Patience() time.Duration { return max(time.Second, 2*l.trip) }

// Poll returns what is due, and when Poll must next be called.
func (l *Listener) Poll(now time.Duration) (actions []Action, deadline time.Duration) {
	l.now, deadline = now, never
	if l.sender != nil {
		for i := range l.posts {
			l.timeOut(&l.posts[i]) // which may make the others due
		}
		for i := range l.posts {
			l.tendLead(&l.posts[i])
			deadline = min(deadline, l.tend(&l.posts[i]))
		}
		deadline = min(deadline, l.runErrands(), l.runTrial())
	}
	actions, l.actions = l.actions, nil
	return actions, deadline
}

// Receive takes a datagram of a line's present connection or of UDP, and decrypts it in place.
func (l *Listener) Receive(now time.Duration, line int, datagram []byte) Reply {
	if l.now = now; l.sender == nil {
		return Reply{}
	}
	if len(datagram) == 0 && line != UDP && line < len(l.posts) {
		l.echoed(&l.posts[line])
	}
	r := l.sender.Open(l.clock(), datagram)
	if p := l.postAt(r.Edge); r.Kind == seal.Again && p != nil {
		p.short = untold // another version may have started there
	}
	if r.Kind != seal.Ignored && line == UDP {
		l.detour.suspected = false
	}
	if r.Kind == seal.Again || r.Kind == seal.Answered {
		l.takenAt = max(l.takenAt, r.SentAt)
	}
	switch {
	case r.Kind == seal.Ignored:
	case r.Kind == seal.Hint:
		if l.hintedAt <= l.takenAt {
			l.hintedAt = r.SentAt
		}
		l.doubted = l.doubted || now-l.gotAt >= youngTicket || l.config.Way == ByWrites
	case r.Kind == seal.Answered && r.Frame.Type() == wire.TypeError:
		l.DropPass() // TLS will show whether the certificate itself is refused
	case r.Slot == posts:
		l.trialAnswered(&r)
	case r.Slot >= 0:
		if p := &l.posts[r.Slot%Lines]; p.takesRecord(&r) {
			return l.brought(p, &r)
		}
		return Reply{News: l.answered(&l.posts[r.Slot%Lines], &r)}
	default:
		return l.errandAnswered(&r)
	}
	return Reply{}
}

// Closed reports that a line's present connection has ended, or could not be made.
func (l *Listener) Closed(now time.Duration, line int) {
	if l.now = now; line == posts {
		l.trialFailed()
	} else {
		l.fail(&l.posts[line])
	}
}

// send seals a frame for an edge, and sends it over a post's line, or by UDP.
func (l *Listener) send(p *post, edge int, frame []byte) {
	datagram := l.sender.Seal(nil, l.clock(), edge, frame)
	if l.config.Way != ByTCP {
		l.actions = append(l.actions, Action{Line: UDP, Edge: edge, Send: datagram})
		return
	}
	a := Action{Line: p.number, Edge: edge, Dial: !p.dialled}
	if a.Dial {
		a.Send, p.dialled = []byte{seal.LineMark}, true
	}
	a.Send = seal.AppendToLine(a.Send, datagram)
	l.actions = append(l.actions, a)
}

func (l *Listener) sample(sentAt time.Duration) {
	if l.trip == 0 {
		l.trip = l.now - sentAt
	}
	l.trip += (l.now - sentAt - l.trip) / 4
}

func (l *Listener) nextEdge() int {
	l.turn = (l.turn + 1) % len(l.order)
	return l.order[l.turn]
}

// upTo returns a time from half of d to d.
func (l *Listener) upTo(d time.Duration) time.Duration {
	return d - time.Duration(l.config.Random()%uint64(d/2+1))
}
