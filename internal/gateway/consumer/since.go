package consumer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// ErrUnread refuses to move a named position over a record that Config.Since passed over.
var ErrUnread = errors.New("it would pass unread records, which are older than the time at which the reading began")

// A named consumer may begin at a time, but must know whether that passes over records which
// its position has yet to pass. So above that position it asks without the time, until the
// first record comes and shows.
type sinceGuard struct {
	looking    bool        // that record has yet to come
	named      wire.Commit // the position, as it was opened
	passedOver wire.Commit // that record, if it was too old
}

// sinceToAsk returns the wire.Fetch.Since for the present position.
func (l *track) sinceToAsk() int64 {
	if l.guard.looking && l.at.After >= l.guard.named {
		return 0
	}
	return l.since
}

// screen takes out of an answer what must be asked for again with another sinceToAsk, and
// reports whether the rest of its fetch is void.
func (l *track) screen(m *wire.Delivery) (void bool) {
	g := &l.guard
	switch {
	case !g.looking:
		return false
	case l.at.After < g.named:
		void = m.Through >= g.named
		if void {
			cutAfter(m, g.named)
		}
		g.looking = m.Count == 0
		return void
	case m.Count == 0:
		return false
	}
	var first wire.Record
	_, _ = first.NextStamped(m.Data) // whoever takes the batch meets any error
	g.looking = false
	if first.Time >= l.since {
		return false
	}
	g.passedOver = first.Commit
	cutAfter(m, first.Commit-1)
	return true
}

// beforeFirst returns the commit number before an answer's first record, or its end if it has none.
func beforeFirst(m *wire.Delivery) wire.Commit {
	if m.Count == 0 {
		return m.Through
	}
	var first wire.Record
	_, _ = first.NextStamped(m.Data) // whoever takes the batch meets any error
	return max(first.Commit, 1) - 1
}

// cutAfter ends an answer at a commit number.
func cutAfter(m *wire.Delivery, through wire.Commit) {
	var r wire.Record
	size, count := 0, uint32(0)
	for size < len(m.Data) {
		rest, err := r.NextStamped(m.Data[size:])
		if err != nil || r.Commit > through {
			break
		}
		size, count = len(m.Data)-len(rest), count+1
	}
	m.Data, m.Count, m.Through, m.CaughtUp = m.Data[:size], count, through, false
}

// checkUnread returns why the position may not be raised to a commit number, if it may not.
func (l *track) checkUnread(through wire.Commit) error {
	if first := l.guard.passedOver; first != 0 && through >= first {
		return fmt.Errorf("position %q: %w; the first is commit %d", l.config.Name, ErrUnread, first)
	}
	return nil
}

// A Merge that begins at a time holds its first batch back until every group has said where that time lies, or seems
// to have stopped. Only then do its cursors need the time, which a named position and readers of 0.5.0 cannot take.
type sincePlacing struct {
	by             time.Duration // when it goes on without a group; 0 until one has answered
	done           bool
	released, sure bool // the places pass over a loss, of which the first batch must tell
}

func (m *Merge) watchFirstAnswer(now time.Duration) {
	if m.config.Since != 0 && m.placing.by == 0 && slices.ContainsFunc(m.parts, func(p *part) bool { return len(p.tracks[0].batches) > 0 }) {
		m.placing.by = now + stoppedAfter
	}
}

// placeAtSince reports whether batches may be taken.
func (m *Merge) placeAtSince(now time.Duration) bool {
	s := &m.placing
	if s.done || m.config.Since == 0 || len(m.parts) == 1 || !m.open {
		return true
	}
	for _, p := range m.parts {
		if l := p.tracks[0]; l.err != nil {
			return true
		}
	}
	if (s.by == 0 || now < s.by) && slices.ContainsFunc(m.parts, func(p *part) bool { return len(p.tracks[0].batches) == 0 }) {
		return false
	}
	for group, p := range m.parts[:min(len(m.parts), len(m.progress.Groups))] {
		batches := p.tracks[0].batches
		if p.placed = len(batches) > 0; p.placed && batches[0].skipped > batches[0].After {
			first := &batches[0]
			m.progress.Groups[group] = first.PlaceAt(first.skipped)
			s.released, s.sure = s.released || first.Released, s.sure || first.Released && first.Sure
		}
	}
	return true
}

// tell completes the first batch that is taken.
func (s *sincePlacing) tell(b *Batch) {
	if !s.done {
		s.done, b.Released, b.Sure = true, b.Released || s.released, b.Sure || s.sure
	}
}
