package sim

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/wire"
)

// expiring stores a write with a header that expires after so long.
func (w *World) expiring(life time.Duration) {
	wr := w.queueCommand(life)
	w.until("a command was acknowledged", func() bool { return wr.told })
}

func (w *World) queueCommand(life time.Duration) *write {
	d := w.devices[0]
	wr := w.oracle.newWrite(d, topics[0])
	wr.Headers = wr.Headers.Add([]byte("by"), []byte("control"))
	wr.Checksum = wr.Sum()
	d.expireIn(wr, life)
	return d.queue(wr, 0)
}

// expectHeard waits until a listener has read everything. Its payloads include that of the script's first write.
func (l *listener) expectHeard(payloads, notices int) {
	l.w.until("the listener caught up", func() bool { return l.position >= l.w.oracle.lastRecord() })
	if l.payloads != payloads || l.notices != notices {
		l.w.failf("%s had %d payloads and %d expired records, want %d and %d", l.identity.Name, l.payloads, l.notices, payloads, notices)
	}
}

// idleListener returns a gateway that has just sent a fetch which waits for a minute.
func (w *World) idleListener() *listener {
	l := w.addListener(edge.Gateway, wire.Format5)
	l.stop()
	l.keepAlive = time.Minute
	l.start()
	w.until("the listener had its first answer", func() bool { return l.position > 0 })
	return l
}

func TestAGatewayThatWasAwayPassesAnExpiredCommand(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, _ []*machine) {
		w.expiring(time.Second)
		w.expiring(time.Minute)
		w.runFor(time.Second)
		w.addListener(edge.Gateway, wire.Format5).expectHeard(2, 1)
		w.addListener(edge.Gateway, wire.Format4).expectHeard(2, 1)
		w.addListener(edge.Consumer, wire.Format5).expectHeard(2, 1)
		w.addListener(edge.Consumer, wire.Format4).expectHeard(3, 0)
	})
}

func TestACommandExpiresInAClientThatIsSlowToTakeIt(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, _ []*machine) {
		l := w.idleListener()
		w.runFor(5 * time.Second) // so the edge's last barrier is old
		l.busyUntil = w.now + 2*time.Second
		w.expiring(time.Second)
		l.expectHeard(1, 1)
	})
}

// The fetch waits at a frozen edge for longer than the command's life, so by the client's count the command has expired.
func TestAFetchThatWasHeldUpEndsNoCommandEarly(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, _ []*machine) {
		l := w.idleListener()
		w.edges[0].proc.paused = true
		w.runFor(3 * time.Second)
		w.edges[0].proc.resume()
		w.runFor(time.Second)
		w.expiring(2 * time.Second)
		l.expectHeard(2, 0)
	})
}

func TestACommandExpiresWhileItsEdgeIsFrozenWithABarrierUnderWay(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, _ []*machine) {
		l, e := w.idleListener(), w.edges[0]
		w.runFor(time.Second)
		barriers := e.reads.core.Stats().Barriers
		w.queueCommand(time.Second)
		w.until("the edge sent a barrier", func() bool { return e.reads.core.Stats().Barriers > barriers })
		e.proc.paused = true
		w.runFor(1500 * ms)
		e.proc.resume()
		l.expectHeard(1, 1)
	})
}

func TestAnEdgeThatIsCutOffWithOneBackupHandsOutNoCommandLate(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.expiring(time.Second)
		w.settle()
		w.edges[0].strand(cast[1])
		w.runFor(2 * time.Second)
		l := w.addListener(edge.Gateway, wire.Format5)
		w.runFor(3 * time.Second)
		w.edges[0].strandedWith = nil
		w.isolate()
		l.expectHeard(1, 1)
	})
}

func TestATotalOutageCountsTowardsAnExpiryAndEndsNoLongerOne(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.expiring(2 * time.Second)
		w.expiring(longLife)
		d := w.devices[0]
		for _, m := range cast {
			m.crash(true)
		}
		w.edges[0].crash()
		w.queueCommand(2 * time.Second)
		w.queueCommand(longLife)
		w.runFor(100 * ms)
		d.powerOff()
		w.runFor(3 * time.Second)
		for _, m := range cast {
			m.start()
		}
		w.edges[0].start()
		d.bootID = [16]byte{} // its machine has rebooted too
		d.boot()
		w.settle()
		w.expiring(200 * ms)
		w.expiring(longLife)
		w.runFor(200 * ms)
		w.addListener(edge.Gateway, wire.Format5).expectHeard(4, 3)

		// The two clocks now differ, and an outbox must carry the right one through a reboot.
		w.edges[0].crash()
		w.queueCommand(time.Second)
		w.queueCommand(longLife)
		w.runFor(100 * ms)
		d.powerOff()
		w.runFor(time.Second)
		w.edges[0].start()
		d.bootID = [16]byte{}
		d.boot()
		w.put()
		w.addListener(edge.Gateway, wire.Format5).expectHeard(6, 4)
	})
}
