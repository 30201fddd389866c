package replica

import (
	"bytes"
	"fmt"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/fetches"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// peekBacklog is how much of an edge's batches may wait to be answered without
	// the log before its link should be left unread. The rest then wait at the
	// edge, which holds them anyway, and may find room in the log when they come.
	peekBacklog = 256 << 10
	// maxPeekBytes is the bound for a host that reads on. It is more than an edge
	// ever has unanswered.
	maxPeekBytes = 128 << 20
)

// ErrFlooded means that an edge has sent more than it may have unanswered.
var ErrFlooded = fetches.ErrFlooded

// A Request is a checked frame from an edge.
type Request struct {
	read   fetches.Request
	batch  wire.Batch
	survey wire.Survey
	copy   copyRequest
	demand *wire.Demand
	test   *wire.PathTest
	turn   bool
}

// Parse checks a frame, which r then aliases. It needs no Node, so a host can
// call it beside one.
func (r *Request) Parse(frame wire.Frame) (err error) {
	r.demand, r.test, r.batch = nil, nil, wire.Batch{} // the last batch aliases a buffer that may have been reused
	r.turn = frame.Type() == wire.TypeTurn
	err = r.read.Parse(frame)
	if r.read.Reads() {
		return err
	}
	if err = r.copy.parse(frame); r.copy.kind != 0 {
		return err
	}
	switch frame.Type() {
	case wire.TypeBatch:
		if err = r.batch.Decode(frame.Body()); err == nil {
			r.survey, err = wire.SurveyCommands(r.batch.Commands)
		}
		return err
	case wire.TypeDemand:
		r.demand = new(wire.Demand)
		return r.demand.Decode(frame.Body())
	case wire.TypeTurn:
		return new(wire.Turn).Decode(frame.Body())
	case wire.TypePathTest:
		r.test = new(wire.PathTest)
		return r.test.Decode(frame.Body())
	default:
		return fmt.Errorf("%w: an edge cannot send frame type %d", wire.ErrMalformed, frame.Type())
	}
}

// Frame takes a frame from an edge: it is Parse, then Receive.
func (n *Node) Frame(from *Edge, frame wire.Frame) error {
	var r Request
	if err := r.Parse(frame); err != nil {
		return err
	}
	return n.Receive(from, &r)
}

// Receive takes a request, and keeps none of its bytes. After an error the host
// closes the link and calls Disconnect.
func (n *Node) Receive(from *Edge, r *Request) error {
	if err := n.formats.check(from.speaks); err != nil {
		return err
	}
	if r.read.Reads() {
		n.edges.remove(from)
		return n.reads.Begin(&from.reads, &r.read)
	}
	if r.copy.kind != 0 {
		n.takeCopy(from, &r.copy)
		return nil
	}
	if r.test != nil {
		n.edges.takePathTest(n.host.Now(), from, r.test)
		return nil
	}
	if r.demand != nil {
		from.demand = newDemand(n.host.Now(), r.demand)
		return nil
	}
	b, t := &r.batch, n.term
	if t != nil && r.turn {
		t.gathering.take(n.host.Now(), from)
		n.propose()
		return nil
	}
	if t == nil || vsr.View(b.View) != t.view {
		return nil // the edge sends it again when it hears of the next view
	}
	n.noteBatch(from)
	switch {
	case b.Probe:
		return n.peek(from, b, nil, (*broker.Broker).Probe)
	case !n.hasQueueRoom(from) || r.survey.Format > t.format:
		n.counts.Shed++
		return n.peek(from, b, nil, (*broker.Broker).Peek)
	case b.Control:
		return n.appraise(from, b)
	}
	return n.takeWrites(from, b, r.survey)
}

// log sends a batch, or the logged part of a division, on its way into the log.
func (n *Node) log(from *Edge, b *wire.Batch, survey wire.Survey, d *division) {
	s := sender{edge: from, id: b.ID, division: d, batch: n.enter(from, b), numbers: survey.Numbers, deadlines: survey.Deadlines, patience: b.Patience}
	if d == nil {
		s.copiedTo = from.copiedTo(b)
	}
	n.enqueue(s, b.Commands)
	n.propose()
}

// hasQueueRoom always has room for an edge with nothing queued, so that a few
// busy edges cannot shut out the rest. Edges that keep to their grants never lack it.
func (n *Node) hasQueueRoom(e *Edge) bool {
	limit := n.config.EdgeQueueBytes
	return e.queuedBytes == 0 || e.queuedBytes < limit && n.term.queuedBytes < 4*limit
}

// Backlogged reports that the host should read no more from the link for now.
// It ends with a frame being sent.
func (e *Edge) Backlogged() bool { return e.peekBytes >= peekBacklog }

// addPeek counts a batch that waits for the apply lane, until endPeek.
func (e *Edge) addPeek(b *wire.Batch) error {
	size := wire.BatchHeadSize + len(b.Commands)
	if e.peekBytes+size > maxPeekBytes {
		return ErrFlooded
	}
	e.peekBytes += size
	return nil
}

func (e *Edge) endPeek(b *wire.Batch) { e.peekBytes -= wire.BatchHeadSize + len(b.Commands) }

// peek answers a batch, or a part of a division, from applied state.
func (n *Node) peek(from *Edge, b *wire.Batch, d *division, answer func(b *broker.Broker, dst, commands []byte) []byte) error {
	if err := from.addPeek(b); err != nil {
		return err
	}
	kept, frame := wire.Batch{Commands: bytes.Clone(b.Commands)}, wire.BeginAnswers(nil, b.ID)
	n.host.Run(vsr.LaneApply, func() { frame = answer(n.machine.broker, frame, kept.Commands) }, func() {
		from.endPeek(&kept)
		n.answer(from, d.join(false, wire.End(frame, 0)))
	})
	return nil
}
