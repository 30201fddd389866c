package moving

import (
	"context"
	"time"
)

// maxAhead bounds the pieces that have been asked for and not yet read. They wait in the two
// machines' socket buffers, so each process holds only the one that it is working on.
const maxAhead = 8

// A taker stores a piece. It returns the time that the copy's pace allows for it, and whether it wants the next.
type taker func(answer) (cost time.Duration, more bool, err error)

// stream asks the source for a piece and for those that follow it, until take has had enough or
// the source changes. It turns to another source if this one cannot give a piece. The State is
// that of the last piece, or of the refusal.
//
// The pace says when each request is due, whether or not the earlier ones have been answered.
// So the source's disk, the network and this machine's disk all work at once if the pace needs that.
func (m *Mover) stream(ctx context.Context, first request, take taker) (State, error) {
	source, p := m.source, &m.peers[m.source]
	if err := m.awaitDue(ctx, p); err != nil {
		return State{}, err
	}
	m.due = m.Clock.Now()
	defer m.drain(source)
	a, err := m.ask(ctx, source, first)
	for err == nil {
		cost, more, failure := take(a)
		m.charge(cost)
		if failure != nil || !more || m.source != source || p.conn == nil {
			return a.State, failure
		}
		if err := m.awaitDue(ctx, p); err != nil {
			return a.State, err
		}
		if err = m.askAhead(ctx, source, cost); err == nil {
			a, err = m.receive(source)
		}
	}
	m.nextSource()
	return a.State, err
}

// awaitDue does not wait while an answer is on its way, so no source is left with one that nobody reads.
func (m *Mover) awaitDue(ctx context.Context, source *peer) error {
	if source.unanswered > 0 {
		return ctx.Err()
	}
	return m.Clock.Sleep(ctx, m.due.Sub(m.Clock.Now()))
}

// charge puts off the next request. A copy that has fallen behind its pace makes up for no more than maxAhead pieces.
func (m *Mover) charge(cost time.Duration) {
	m.due = m.due.Add(cost)
	if earliest := m.Clock.Now().Add(-maxAhead * cost); m.due.Before(earliest) {
		m.due = earliest
	}
}

// askAhead sends the requests that are due, taking each unanswered one to cost as much as the last piece.
func (m *Mover) askAhead(ctx context.Context, source int, cost time.Duration) error {
	p, late := &m.peers[source], m.Clock.Now().Sub(m.due)
	for p.unanswered == 0 || p.unanswered < maxAhead && time.Duration(p.unanswered)*cost <= late {
		if err := m.send(ctx, source, request{Want: wantNext}); err != nil {
			return err
		}
	}
	return nil
}

// drain drops the pieces that are still on their way, which keeps the connection fit for another request.
// If one of them says that the old machine is shut out, so will the next answer.
func (m *Mover) drain(source int) {
	for m.peers[source].unanswered > 0 {
		_, _ = m.read(source)
	}
}
