package links

import "corvale.example/harrowgate/internal/proto/wire"

// Doubts are an edge's reasons to think that a salvaged group lacks one of its splits. Its methods are called with no hub locked.
type Doubts interface {
	// HearPrimary takes the last Splits frame of a replica that leads a group, which is zero if it has sent none.
	HearPrimary(group int, m wire.Splits)
	// Doubt says why a group with wire.State.Unasked must not be used yet.
	Doubt(group int) error
}

// Doubt says why the edge does not use the group yet.
func (s *Links) Doubt() error {
	if !s.unasked.Load() {
		return nil
	}
	return s.Doubts.Doubt(s.hub.Core.Group().Index)
}

// screen returns the State that the core is to get in place of a replica's. While the group is in doubt, that is of a replica which does not serve.
func (l *link) screen(frame wire.Frame) wire.Frame {
	var m wire.State
	if l.Doubts == nil || m.Decode(frame.Body()) != nil || !m.Serving || l.CheckHistory() != nil {
		return frame
	}
	group := l.hub.Core.Group().Index
	if l.unasked.Store(m.Unasked); m.Primary {
		l.Doubts.HearPrimary(group, l.splits)
	}
	if !m.Unasked {
		return frame
	}
	doubt := l.Doubts.Doubt(group)
	if doubt == nil {
		return frame
	}
	l.hub.Sparse.Warn("this salvaged group is not used yet", "reason", doubt)
	return (&wire.State{Format: m.Format, View: m.View, Commit: m.Commit, Lease: m.Lease}).Append(nil)
}
