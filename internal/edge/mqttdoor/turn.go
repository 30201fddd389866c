package mqttdoor

import (
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/edge/mqttconn"
)

const (
	// clientsPerTurn bounds one turn at the core, and is how many answered clients are worth another goroutine.
	clientsPerTurn = 32
	// inlineClients is how many are not worth even one.
	inlineClients = 4
)

// A turn does what the logic of some clients asks, and gives their commands to the core together.
// They have the same home, and nobody else drives them meanwhile. A turn never waits for a client.
type turn struct {
	count int
	steps [clientsPerTurn]step
}

type step struct {
	client  *client
	effects mqttconn.Effects
	submit  edge.Request
	unsent  bool // the core has yet to get that
	pause   time.Duration
}

var turns = sync.Pool{New: func() any { return new(turn) }}

// drive runs one turn for at most clientsPerTurn clients.
func drive(clients ...*client) {
	t := turns.Get().(*turn)
	defer turns.Put(t)
	for _, c := range clients {
		t.add(c)
	}
	t.Flush()
}

func (t *turn) add(c *client) {
	t.steps[t.count].client = c
	t.count++
}

// Arrived implements polled.Intake.
func (*turn) Arrived(*client, time.Time) {}

// Feed implements polled.Intake.
func (t *turn) Feed(c *client, data []byte) {
	if len(data) == 0 {
		return
	}
	if t.count == clientsPerTurn {
		t.Flush()
	}
	if c.event(func(now time.Duration) { c.receive(now, data) }) {
		t.add(c)
	}
}

// Flush returns once each client has nothing more to do, or has been left to another goroutine.
func (t *turn) Flush() {
	for t.keep((*step).poll); t.count > 0; t.keep((*step).poll) {
		t.submit()
		t.keep(func(s *step) bool { return s.client.perform(&s.effects, s.pause) })
	}
}

// keep runs each step, and keeps only the clients of those that report true.
func (t *turn) keep(run func(*step) bool) {
	steps := t.steps[:t.count]
	t.count = 0
	for i := range steps {
		if run(&steps[i]) {
			steps[t.count].client, steps[t.count].effects = steps[i].client, steps[i].effects
			t.count++
		}
	}
	clear(steps[t.count:])
}

func (s *step) poll() bool { return s.client.poll(&s.effects) }

func (t *turn) submit() {
	steps := t.steps[:t.count]
	for i := range steps {
		s := &steps[i]
		s.pause, s.unsent = 0, s.effects.Submit != nil
		if s.unsent {
			s.submit.SetMQTT(&s.client.identity, s.effects.Submit)
		}
	}
	for i := range steps {
		if steps[i].unsent {
			submitFrom(steps[i:])
		}
	}
	for i := range steps {
		if s := &steps[i]; s.effects.Submit != nil {
			s.submit.Release()
			s.submit = edge.Request{}
		}
	}
}

// submitFrom gives the first step's submit to its client's core, with the later ones for the same core.
// That is all of them, unless their home's group has been split.
func submitFrom(steps []step) {
	h, now := steps[0].client.seat.Lock()
	defer h.Unlock()
	for i := range steps {
		if s := &steps[i]; s.unsent && s.client.seat.IsAt(h) {
			s.pause, s.unsent = h.Core.Receive(now, s.client.conn, &s.submit, s.client).Pause, false
		}
	}
}

// An outlet holds the clients that one core has answered since its hub was locked, which guards it.
type outlet struct {
	answered []*client
}

func (o *outlet) stage(h *hub.Hub, c *client) {
	o.answered = append(o.answered, c)
	if len(o.answered) == 1 {
		h.Flush(o)
	}
}

// HandOver implements hub.Outlet. Many clients are shared among new goroutines, so that
// the caller, which is mostly a link's reader, can go on.
func (o *outlet) HandOver() (send func()) {
	clients := o.answered
	o.answered = nil
	return func() {
		if len(clients) <= inlineClients {
			drive(clients...)
			return
		}
		for share := range slices.Chunk(clients, clientsPerTurn) {
			go drive(share...)
		}
	}
}
