package edge

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A datagram that waits is answered twice: first with wire.TypeHeld, or its gateway would send it again elsewhere. So a standing
// queue that is served in order doubles an edge's packets. An edge that is short of packets or of processor time therefore
// lets new datagrams pass those that have already waited. The new ones then need one reply, and the others need two in any case.
//
// Thrift says how far that goes: in so many of MaxThrift turns. The order among cohorts does not change.
type Thrift uint8

const (
	// MaxThrift serves those who have waited only when nobody new does.
	MaxThrift Thrift = 8

	// A flow is passed over when it could hardly be answered within promptAnswer of its arrival, and has waited leastWait.
	promptAnswer = 110 * time.Millisecond
	leastWait    = 10 * time.Millisecond
	// Once it has waited maxPassedOver, it goes first.
	maxPassedOver = 4 * time.Second
)

// SetThrift may be called at any time.
func (c *Core) SetThrift(t Thrift) { c.commands.queue.thrift = t }

// nextFlow returns the credential that a cohort serves next. It is then in co.flows.
func (q *queue) nextFlow(now time.Duration, co *cohort, trip time.Duration) *credential {
	if q.thrift > 0 && co.writesRarely() {
		late := now - max(promptAnswer-trip*3/2, leastWait)
		for cred := co.flows.first(); cred != nil && cred.mayBePassedOver(late); cred = co.flows.first() {
			co.passedOver.set(cred, cred.heaps[flowHeap].key)
			co.flows.remove(cred)
		}
	}
	fresh, old := co.flows.first(), co.passedOver.first()
	if old == nil || fresh != nil && fresh.heaps[flowHeap].key < 0 {
		return fresh
	}
	co.turn = (co.turn + 1) % MaxThrift
	if fresh != nil && co.turn < q.thrift && now-old.flow.first.arrived < maxPassedOver {
		return fresh
	}
	co.passedOver.remove(old)
	co.flows.set(old, old.heaps[passedOverHeap].key)
	return old
}

// writesRarely leaves out the cohorts whose gateways come back as soon as they are answered, and would always be new.
func (co *cohort) writesRarely() bool { return co.pace == 0 && co.burst < 2 && !co.priority }

func (cred *credential) mayBePassedOver(arrivedBy time.Duration) bool {
	cmd := cred.flow.first
	return cmd.conn.visits && cmd.arrived <= arrivedBy && cred.heaps[flowHeap].key >= 0
}

// CanAwaitAnswer reports that a thrifty edge need not yet tell a gateway that its request is held.
// That is so after a pause, when the gateway is slower to repeat it.
func (conn *Conn) CanAwaitAnswer() bool {
	cred := conn.credential
	return conn.Core().commands.queue.thrift > 0 && conn.identity.Speaks >= wire.Format5 && cred.flow.habit.bytes <= float32(cred.pendingBytes)
}
