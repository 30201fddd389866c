package datagrams

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/ration"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A rationedBench is an edge that may send limit replies a second.
type rationedBench struct {
	*bench
	ration ration.Ration
	limit  float64
	meters int // that have written
}

func newRationedBench(t *testing.T, limit float64) *rationedBench {
	b := &rationedBench{bench: newBench(t), limit: limit}
	b.speaks = wire.Format5
	b.tick()
	return b
}

func (b *rationedBench) tick() {
	b.pass(edge.TickInterval)
	b.ration.Refill(b.now, b.limit, 0)
	b.core.SetRation(b.now, &b.ration, b.core.Claimants())
}

// admitted sends a request, and reports whether the edge took it.
func (b *rationedBench) admitted(g gateway, m wire.Message) bool {
	before := b.core.Stats(b.now).Ignored
	b.arrive(g.seal(m))
	return b.core.Stats(b.now).Ignored == before
}

// surge has so many new meters write in each tick, and returns how many were answered. each is called after their writes.
func (b *rationedBench) surge(perTick int, length time.Duration, each func()) (replies int) {
	for end := b.now + length; b.now < end; b.tick() {
		for range perTick {
			b.meters++
			name := fmt.Sprint("meter-", b.meters)
			b.arrive(b.gateway(name).seal(write(name, 1)))
		}
		each()
		b.commit()
		replies += len(b.replies())
	}
	return replies
}

func TestAnEdgeLogsOnlyTheRequestsThatItCanAnswer(t *testing.T) {
	b := newRationedBench(t, 1000)
	b.surge(40, time.Second, func() {})
	before := b.core.Stats(b.now)
	replies := b.surge(40, 2*time.Second, func() {})
	after := b.core.Stats(b.now)
	if logged, ignored := after.Logged-before.Logged, after.Ignored-before.Ignored; replies < 2000 || replies > 2250 || logged != uint64(replies) || logged+ignored != 8000 {
		t.Errorf("of 8000 requests in 2 s, %d were logged, %d ignored and %d replied to", logged, ignored, replies)
	}
}

func TestSteadyAndPriorityGatewaysAreNotIgnoredBesideASurge(t *testing.T) {
	for _, urgent := range []bool{false, true} {
		b := newRationedBench(t, 1000)
		count, ignored := 0, 0
		steady := func() {
			count++
			name := fmt.Sprint("feeder-", count)
			m := write(name, 1)
			m.Writes[0].Payload = make([]byte, 200)
			m.Writes[0].Checksum = wire.Checksum(m.Writes[0].Topic, m.Writes[0].Payload)
			b.urgent = urgent
			if !b.admitted(b.gateway(name), m) {
				ignored++
			}
			b.urgent = false
		}
		b.surge(4, 3*time.Second, steady)
		if b.surge(40, 3*time.Second, steady); ignored > 0 || b.core.Stats(b.now).Ignored == 0 {
			t.Errorf("with priority %v, %d of their %d requests were ignored, and %d in all", urgent, ignored, count, b.core.Stats(b.now).Ignored)
		}
	}
}

// ignoredMeter returns one whose first write has just been ignored in a surge.
func (b *rationedBench) ignoredMeter() (g gateway, name string) {
	b.surge(40, time.Second, func() {})
	for {
		b.meters++
		name = fmt.Sprint("meter-", b.meters)
		if g = b.gateway(name); !b.admitted(g, write(name, 1)) {
			return g, name
		}
	}
}

func TestAGatewayThatHasBeenIgnoredGoesBeforeNewOnes(t *testing.T) {
	b := newRationedBench(t, 1000)
	old, name := b.ignoredMeter()
	b.ignoredMeter()
	if !b.admitted(old, write(name, 1)) {
		t.Error("it was ignored again a second later")
	}
}

func TestTheRestOfAWindowIsIgnoredWithItsFirstWrite(t *testing.T) {
	b := newRationedBench(t, 1000)
	g, name := b.ignoredMeter()
	b.surge(0, 200*time.Millisecond, func() {})
	if b.admitted(g, write(name, 2)) {
		t.Error("a write was logged that could only be answered gap")
	}
	if !b.admitted(g, write(name, 1)) || !b.admitted(g, write(name, 2)) {
		t.Error("the repeated window was ignored, though there was room")
	}
}

func TestHeldTakesThePlaceOfANewRequest(t *testing.T) {
	b := newRationedBench(t, 1000)
	replies := 0
	for range 400 { // the primary answers nothing
		for range 40 {
			b.meters++
			name := fmt.Sprint("meter-", b.meters)
			b.arrive(b.gateway(name).seal(write(name, 1)))
		}
		b.tick()
		replies += len(b.replies())
	}
	if taken := b.meters - int(b.core.Stats(b.now).Ignored); replies < taken*9/10 || replies+taken > 4*1250 {
		t.Errorf("in 4 s it took %d requests, each of which needs an answer, and said %d times that it held them", taken, replies)
	}
}

func TestAThriftyEdgeDelaysHeldOnlyForAGatewayThatHasPaused(t *testing.T) {
	b := newRationedBench(t, 1000)
	g := b.gateway("meter")
	g.arrive(g.seal(write("meter", 1)))
	g.pass(lateHeldAfter - edge.TickInterval)
	g.expect("its first write", "")
	g.pass(edge.TickInterval)
	g.commit()
	g.expect("a moment later", "held answer")
	g.arrive(g.seal(write("meter", 2)))
	g.pass(heldAfter)
	g.expect("its next write", "held")
}
