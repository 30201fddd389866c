package replica

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/grant"
)

// enter counts an edge's batch as inside the pipeline.
func (n *Node) enter(e *Edge, b *wire.Batch) grant.Batch {
	if e.share == nil {
		e.share = n.term.grants.Add()
	}
	n.term.grants.Groups, n.term.grants.Hesitation, n.term.grants.DiskQueue = n.sharing, n.health.Hesitation(), n.health.DiskQueue()
	e.noteCopies(n.host.Now(), b)
	return e.share.Enter(n.host.Now(), len(b.Commands), time.Duration(b.Waited)*time.Millisecond)
}

// sendGrant tells an edge its grant, if that has changed. It goes with an answer, and so
// costs no packet: an edge that awaits no answer is not held back by its grant.
func (n *Node) sendGrant(e *Edge) {
	t := n.term
	if t == nil || e.share == nil {
		return
	}
	m := wire.Grant{Bytes: uint32(t.grants.Bytes(e.share)), Pace: uint32(t.grants.Pace(n.sharing).Microseconds())}
	m.Heavy, m.Lags = t.grants.Heavy(), e.speaks >= wire.Format8 && t.grants.Lags(e.share)
	if m.Bytes != 0 && m != e.granted {
		e.granted = m
		e.send(m.Append(make([]byte, 0, wire.HeaderSize+9)))
	}
}

// ShareMachines takes an edge's word on how many groups share this group's machines.
func (n *Node) ShareMachines(groups int) { n.sharing = groups }

// waiting returns how long writes have queued for this primary, at the edges or in its
// pipeline. It is 0 when they wait for something else.
func (n *Node) waiting() time.Duration {
	t := n.term
	if t == nil || t.full || n.applied.Pressure {
		return 0
	}
	return t.grants.Waiting(n.host.Now())
}
