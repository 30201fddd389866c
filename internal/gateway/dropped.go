package gateway

import "corvale.example/harrowgate/internal/proto/wire"

// dropped takes an edge's word that the writes of one datagram have not run. Once that is so of every copy, they go
// back in the queue and the client asks first, so that a caller who stops waiting can be told that they did not run.
//
// The count is proof only if this core made every copy. A saved state may have been cloned, and
// a Transport may deliver a frame twice, whereas edges take a datagram that names one of them only once.
func (c *Core) dropped(m *wire.Dropped) {
	v, a := &c.visit, &c.state.Attempt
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
	c.standing = standing{}
	c.endAttempt()
}
