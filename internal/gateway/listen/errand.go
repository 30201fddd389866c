package listen

import (
	"time"

	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// An Errand is a kind of request. The reader has one of each under way, at most.
type Errand int

// The errands.
const (
	Collect Errand = iota
	Position
	errandCount
)

// An errand is sent to one edge after another, until its reader ends it.
type errand struct {
	frame     []byte // nil while there is none
	edge      int    // to which it last went
	due       time.Duration
	tries     int
	stays     bool // the next try goes to the same edge
	corrected bool // it has been sent again for its time or mark, since the last timeout
}

// Fetch replaces the Collect errand. The fetch must be as wire.Collect requires.
func (l *Listener) Fetch(m *wire.Fetch) {
	l.errands[Collect] = errand{frame: (&wire.Collect{Fetch: *m, Size: l.paddedSize()}).Append(nil), stays: true}
}

// paddedSize returns that of a frame which pays for the largest reply.
func (l *Listener) paddedSize() int {
	if pass := l.Pass(); pass != nil && l.config.Way != ByTCP {
		return pass.MaxFrame() - seal.MaxDatagram*2/3
	}
	return 0
}

// Operate replaces the Position errand.
func (l *Listener) Operate(m *wire.Position) {
	l.errands[Position] = errand{frame: m.Append(nil), stays: true}
}

// End stops repeating an errand.
func (l *Listener) End(e Errand) { l.errands[e] = errand{} }

// Edge returns the edge that errands go to, which is the most likely one to work.
func (l *Listener) Edge() int { return l.edge }

// Works says that an edge has just brought an answer from the cluster. A listener without registrations knows nothing else of its edges, so its errands go there.
func (l *Listener) Works(edge int) {
	if len(l.posts) > 0 {
		return
	}
	l.edge = edge
	for i := range l.errands {
		if e := &l.errands[i]; e.frame != nil && e.edge != edge {
			e.due, e.stays, e.corrected = 0, true, false
		}
	}
}

// MoveOn has errands go to another edge.
func (l *Listener) MoveOn() {
	if len(l.posts) == 0 {
		if edge := l.nextEdge(); edge != l.edge {
			l.edge = edge
		} else {
			l.edge = l.nextEdge()
		}
		return
	}
	from := 0
	if p := l.postAt(l.edge); p != nil {
		from = p.number + 1
	}
	for i := range l.posts {
		if p := &l.posts[(from+i)%len(l.posts)]; p.sound {
			l.edge = p.edge
			return
		}
	}
}

func (l *Listener) runErrands() (deadline time.Duration) {
	deadline = never
	for i := range l.errands {
		e := &l.errands[i]
		if e.frame == nil || !l.Usable(l.now) {
			continue
		}
		if l.now >= e.due {
			if p := l.postAt(l.edge); !e.stays && e.edge == l.edge || len(l.posts) > 0 && (p == nil || !p.sound) {
				l.MoveOn()
			}
			l.send(l.postAt(l.edge), l.edge, e.frame)
			e.corrected = e.corrected && e.stays
			e.edge, e.due, e.tries, e.stays = l.edge, l.now+l.Patience()<<min(e.tries/posts, 4), e.tries+1, false
		}
		deadline = min(deadline, e.due)
	}
	return deadline
}

func (l *Listener) errandAnswered(r *seal.Reply) Reply {
	for i := range l.errands {
		switch e := &l.errands[i]; {
		case e.frame == nil || e.edge != r.Edge:
		case r.Kind == seal.Again && !e.corrected:
			e.due, e.stays, e.corrected = l.now, true, true
		case r.Kind == seal.Again:
		case r.Frame.Type() == wire.TypeCutOff:
			e.due = min(e.due, l.now+l.Patience()/4<<min(e.tries/posts, 4))
		case r.Frame.Type() == wire.TypeHeld && Errand(i) == Position:
			e.due = l.now + 2*l.Patience()
		}
	}
	if r.Kind == seal.Again {
		l.Check(l.now) // the edge may have restarted, and the others too
	}
	if r.Kind != seal.Answered {
		return Reply{}
	}
	if len(l.posts) == 0 {
		l.sample(r.SentAt) // it has nothing better, though this includes the cluster's time
	}
	return Reply{Frame: r.Frame, SentAt: r.SentAt}
}
