package gateway

import "corvale.example/harrowgate/internal/proto/wire"

// dropped takes an edge's word that the writes of one request have not run. Once that is so of every copy, they go
// back in the queue and the client asks first, so that a caller who stops waiting can be told that they did not run.
//
// The count is proof only if this core made every copy. A saved state may have been cloned. Edges take a datagram that
// names one of them only once, and a host whose stream may deliver a frame twice must not pass the word on.
func (c *Core) dropped(m *wire.Dropped) {
	v, a := &c.visit, &c.state.Attempt
	if m.Session != 0 {
		c.droppedInSession(m)
		return
	}
	if !c.cfg.Transient || !v.alibi.fresh || m.Nonce != a.Nonce || a.Session != 0 || a.Numbered == 0 {
		return
	}
	v.alibi.dropped += uint32(m.Writes)
	var copies uint32
	for i := range a.Numbered {
		copies += c.queue.at(i).sends
	}
	if v.alibi.dropped != copies {
		return
	}
	for i := range a.Numbered {
		c.queue.at(i).request = request{}
	}
	c.stats.TakenBack += uint64(a.Numbered)
	c.standing = standing{}
	c.endAttempt()
}

// Unsent takes the frames of the last Poll that are certain never to have left the host. They count as dropped.
func (c *Core) Unsent(frames []byte) {
	var joined []byte
	for len(frames) > 0 {
		var frame wire.Frame
		var piece wire.Piece
		var m wire.Submit
		frame, frames, _ = wire.Split(frames, wire.MaxClientFrame) // the core made them
		if frame.Type() == wire.TypePiece && piece.Decode(frame.Body()) == nil {
			if piece.Index == 0 {
				joined = nil
			}
			if joined = append(joined, piece.Bytes...); len(joined) == int(piece.Size) {
				frame = joined
			}
		}
		if frame.Type() == wire.TypeSubmit && m.Decode(frame.Body()) == nil && len(m.Writes) > 0 {
			c.dropped(&wire.Dropped{Nonce: m.Nonce, Session: m.Session, First: m.First, Writes: uint8(len(m.Writes))})
		}
	}
}

// droppedInSession is dropped for a request that named its session. A full disk answers a keep-alive,
// so it is of no use to ask it first. Its writes are repeated as usual, and taken back only when their caller stops waiting.
func (c *Core) droppedInSession(m *wire.Dropped) {
	a := &c.state.Attempt
	if m.Session != a.Session {
		return
	}
	for i := range a.Numbered {
		if number := a.Done + 1 + wire.RequestNum(i); number-m.First < wire.RequestNum(m.Writes) {
			c.queue.at(i).dropped++
		}
	}
	if !m.Full {
		c.takeBack()
	}
}

// takeBack has a session's writes give their numbers back, if every copy of them all has been dropped. They then wait until the session has been confirmed.
func (c *Core) takeBack() {
	v, a := &c.visit, &c.state.Attempt
	if !c.cfg.Transient || a.Session == 0 || a.Numbered == 0 {
		return
	}
	for i := range a.Numbered {
		if e := c.queue.at(i); e.dropped != e.sends || e.outcome.Status != 0 {
			return
		}
	}
	for i := range a.Numbered {
		c.queue.at(i).request = request{}
	}
	c.stats.TakenBack += uint64(a.Numbered)
	a.Numbered, v.bytes, c.dirty = 0, 0, true
	c.standing, v.confirming, v.bare = standing{}, true, request{}
}
