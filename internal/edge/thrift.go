package edge

import (
	"corvale.example/harrowgate/internal/base/knob"
	"time"
)

// A datagram that waits is answered twice: first with wire.TypeHeld, or its gateway would send it again elsewhere. So a standing
// queue that is served in order doubles an edge's packets. An edge that is short of packets or of processor time therefore
// lets new datagrams pass those that have already waited. The new ones then need one reply, and the others need two in any case.
const (
	// A flow is passed over when it could hardly be answered within promptAnswer of its arrival, and has waited leastWait.
	promptAnswer = 110 * time.Millisecond
	leastWait    = 10 * time.Millisecond
	// Once it has waited maxPassedOver, it has one in oldTurns.
	maxPassedOver, oldTurns = 4 * time.Second, 4
)

// nextFlow returns the credential that a cohort serves next. It is then in co.flows.
func (q *queue) nextFlow(now time.Duration, co *cohort, trip time.Duration) *credential {
	if knob.LIFO > 0 && q.thrifty && co.writesRarely() {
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
	co.turn++
	if fresh != nil && q.thrifty && (now-old.flow.first.arrived < maxPassedOver || co.turn%oldTurns != 0) {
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

// A heldRate finds that an edge says "held" so often that those replies cost as much as the answers, while its queue grows.
type heldRate struct {
	count, queued int
	spells        int
	began, until  time.Duration
}

func (c *Core) reviewThrift(now time.Duration) {
	h, q := &c.rationing.held, &c.commands.queue
	if elapsed := now - h.began; elapsed >= 100*time.Millisecond {
		if h.spells++; float64(h.count) < 4000*elapsed.Seconds() || q.bytes <= h.queued || now-q.movedAt > 50*time.Millisecond {
			h.spells = 0
		}
		if h.spells >= 3 || now < h.until && q.bytes > 0 {
			h.until = now + time.Second
		}
		h.count, h.queued, h.began = 0, q.bytes, now
	}
	q.thrifty = knob.Early > 0 && now < h.until || c.rationing.ration.Thrifty()
}

// Debug is for a trial.
func (c *Core) Debug(time.Duration) [4]int {
	t := 0
	if c.commands.queue.thrifty {
		t = 1
	}
	return [4]int{int(c.stats.Ignored), c.commands.queue.bytes, c.Uplink.Grant(), t}
}
