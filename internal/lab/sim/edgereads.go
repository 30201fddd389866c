package sim

import (
	"slices"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A readSide runs the read side of one run of an edge, and is its host.
type readSide struct {
	e     *edgeHost
	proc  *process
	core  *reads.Core
	links []*readLink

	vigils []*vigil // see wakeoracle.go
}

type readLink struct {
	id reads.Link
	*link
}

func newReadSide(e *edgeHost) *readSide {
	w := e.w
	s := &readSide{e: e, proc: e.proc}
	seed := w.rand.Uint64()
	s.core = reads.New(reads.Config{
		Replicas: w.plan.Replicas, Seed: seed, WakeRate: w.wakeRate(seed), FeedBytes: pick(w.rand, 0, 0, 500), AnswerBytes: pick(w.rand, 0, 150, 600),
	}, s)
	return s
}

func (s *readSide) tick() {
	s.core.Tick(s.proc.Now(), s.e.core.Cluster(s.proc.Now()))
	s.e.core.SetBacklog(s.proc.Now(), s.core.Backlog())
	s.checkVigils()
}

// newClient is called at a client's first read.
func (s *readSide) newClient(door reads.Sink, pinned bool) *reads.Client {
	return reads.NewClient(&witness{door, s, s.e.w.now, pinned})
}

// Barrier implements reads.Host.
func (s *readSide) Barrier() {
	s.proc.after(0, func() {
		s.e.core.Barrier(s.proc.Now(), func(answer reads.Confirmation) {
			s.proc.after(0, func() { s.core.Confirmed(s.proc.Now(), answer) })
		})
		s.e.flush()
	})
}

// HandOver implements reads.Host.
func (s *readSide) HandOver(list wire.HandOver) {
	s.proc.after(0, func() {
		s.e.core.HandOver(s.proc.Now(), list, func(answer *wire.FleetAnswer) {
			s.proc.after(0, func() { s.core.Permitted(s.proc.Now(), answer) })
		})
		s.e.flush()
	})
}

// Send implements reads.Host.
func (s *readSide) Send(id reads.Link, frames []byte) {
	w := s.e.w
	i := slices.IndexFunc(s.links, func(l *readLink) bool { return l.id == id })
	if i < 0 {
		down := func() { s.core.Down(s.proc.Now(), id) }
		l := s.e.accept(id.Replica, func(f wire.Frame) {
			fed := s.core.Stats().FeedBytes
			if err := s.core.Frame(s.proc.Now(), id, slices.Clone(f)); err != nil {
				w.failf("an edge refused records from replica %d: %v", id.Replica, err)
			}
			if s.core.Stats().FeedBytes > fed {
				s.fed(f)
			}
		}, down)
		i, s.links = len(s.links), append(s.links, &readLink{id, l})
		if l == nil {
			s.proc.after(w.upTo(50*ms), down)
		}
	}
	if l := s.links[i].link; l != nil {
		w.eachFrame(slices.Clone(frames), l.send)
	}
}

// Close implements reads.Host.
func (s *readSide) Close(id reads.Link) {
	s.sever(func(l reads.Link) bool { return l == id })
	s.links = slices.DeleteFunc(s.links, func(l *readLink) bool { return l.id == id })
}

func (s *readSide) sever(which func(reads.Link) bool) {
	for _, l := range s.links {
		if l.link != nil && which(l.id) {
			l.sever()
		}
	}
}

func (s *readSide) tally() {
	stats := s.core.Stats()
	s.e.w.count("edge: scan", stats.Scans)
	s.e.w.count("edge: stretch read ahead", stats.ReadAhead)
	s.e.w.count("edge: fed", min(1, stats.FeedBytes))
}

// A sink is a connection as the read side sees it.
type sink struct {
	*connection
	side   *readSide
	client *reads.Client
	stream pipe
}

// read passes on what the edge's core has permitted.
func (c *connection) read(out edge.Outcome) {
	if out.Read == nil && out.Continue == 0 {
		return
	}
	if c.sink == nil {
		c.sink = &sink{connection: c, side: c.hostRead().reads}
		c.sink.client = c.sink.side.newClient(c.sink, out.Read == nil || out.Read.Replica != 0)
	}
	if s := c.sink; out.Read == nil {
		s.side.core.Continue(s.side.proc.Now(), s.client, out.Continue)
	} else {
		s.side.core.Ask(s.side.proc.Now(), s.client, out.Read)
	}
}

// Deliver implements reads.Sink.
func (s *sink) Deliver(a *reads.Answer) {
	w, delay := s.w, s.w.upTo(ms)
	if !w.healed && w.chance(0.02) {
		delay = w.while()
	}
	s.side.proc.after(delay, func() {
		frame := a.Frame()
		arrive := func() {
			if !s.hungUp {
				s.receive(frame)
			}
		}
		switch {
		case s.ended:
			s.side.core.Close(s.side.proc.Now(), s.client)
		case w.healed: // a stream keeps its order, and a consumer's speed depends on that
			s.stream.put(s.connection.client, w.upTo(w.plan.Clients.Delay), arrive)
		default:
			w.transmit(&w.plan.Clients, s.connection.client, arrive)
		}
		s.side.core.Taken(s.side.proc.Now(), a)
	})
}

// Drop implements reads.Sink.
func (s *sink) Drop() { s.reset() }

// strandEdge cuts an edge and one replica off from all the rest.
func (w *World) strandEdge() {
	e, m := pick(w.rand, w.edges...), w.victim()
	e.strand(m)
	w.self.after(2*w.while(), func() {
		e.strandedWith = nil
		w.isolate()
	})
}

func (e *edgeHost) strand(m *machine) {
	e.w.isolate(m.index)
	e.strandedWith = m
	for i, l := range e.links {
		if l != nil && i != m.index {
			l.sever()
		}
	}
	e.reads.sever(func(l reads.Link) bool { return l.Replica != m.index })
}

// Acked implements reads.Sink. A simulated answer arrives all at once.
func (*sink) Acked() uint64 { return 0 }
