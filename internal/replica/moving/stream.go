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
func (f *Follower) stream(ctx context.Context, first request, take taker) (State, error) {
	source, p := f.source, &f.peers[f.source]
	if err := f.awaitDue(ctx, p); err != nil {
		return State{}, err
	}
	f.due = f.Clock.Now()
	defer f.drain(source)
	a, err := f.ask(ctx, source, first)
	for err == nil {
		cost, more, failure := take(a)
		f.charge(cost)
		if failure != nil || !more || f.source != source || p.conn == nil {
			return a.State, failure
		}
		if err := f.awaitDue(ctx, p); err != nil {
			return a.State, err
		}
		if err = f.askAhead(ctx, source, cost); err == nil {
			a, err = f.receive(source)
		}
	}
	f.failed |= 1 << source
	f.nextSource()
	return a.State, err
}

// awaitDue does not wait while an answer is on its way, so no source is left with one that nobody reads.
func (f *Follower) awaitDue(ctx context.Context, source *peer) error {
	if source.unanswered > 0 {
		return ctx.Err()
	}
	return f.Clock.Sleep(ctx, f.due.Sub(f.Clock.Now()))
}

// charge puts off the next request. A copy that has fallen behind its pace makes up for no more than maxAhead pieces.
func (f *Follower) charge(cost time.Duration) {
	f.due = f.due.Add(cost)
	if earliest := f.Clock.Now().Add(-maxAhead * cost); f.due.Before(earliest) {
		f.due = earliest
	}
}

// askAhead sends the requests that are due, taking each unanswered one to cost as much as the last piece.
func (f *Follower) askAhead(ctx context.Context, source int, cost time.Duration) error {
	p, late := &f.peers[source], f.Clock.Now().Sub(f.due)
	for p.unanswered == 0 || p.unanswered < maxAhead && time.Duration(p.unanswered)*cost <= late {
		if err := f.send(ctx, source, request{Want: wantNext}); err != nil {
			return err
		}
	}
	return nil
}

// drain drops the pieces that are still on their way, which keeps the connection fit for another request.
// If one of them says that the old machine is shut out, so will the next answer.
func (f *Follower) drain(source int) {
	for f.peers[source].unanswered > 0 {
		_, _ = f.read(source)
	}
}
