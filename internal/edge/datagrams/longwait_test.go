package datagrams

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// crowd returns an edge that passes one write in each trip, and has so many waiting.
func crowd(t *testing.T, writes int, priority bool) *bench {
	b := newBench(t)
	b.urgent = priority
	b.core = edge.New(edge.Config{Replicas: 1, Grant: 1})
	b.desk = NewDesk(b.core, random, func() {})
	b.pass(edge.TickInterval)
	for i := range writes {
		name := fmt.Sprint("meter/", i)
		b.arrive(b.gateway(name).seal(write(name, 1)))
	}
	return b
}

// trips has the primary answer once every 100 ms.
func (b *bench) trips(count int) {
	for range count {
		b.commit()
		b.pass(100 * time.Millisecond)
	}
}

// results returns those of the answers to this gateway since the last call, and the last time that one named.
func (g gateway) results() (results []wire.Result, wait time.Duration) {
	for _, datagram := range g.replies() {
		var a wire.Answer
		if r := g.sender.Open(seal.Clock{Now: g.now, Unix: g.unix()}, datagram); r.Kind == seal.Answered && r.Frame.Type() == wire.TypeAnswer {
			g.must(a.Decode(r.Frame.Body()))
			results, wait = append(results, a.Result), time.Duration(a.RetryAfter)*time.Millisecond
		}
	}
	return results, wait
}

func TestAGatewayInALongQueueIsToldHowLongAndKeepsItsPlace(t *testing.T) {
	b := crowd(t, 60, false)
	b.trips(30)
	g := b.gateway("meter/last")
	b.arrive(g.seal(write("meter/last", 1)))
	b.trips(1)
	if results, wait := g.results(); len(results) != 1 || results[0] != wire.RetryLater || wait < 5*time.Second || wait > 7*time.Second {
		t.Fatalf("behind 3 s of work, it heard %v and was to wait %v", results, wait)
	}
	b.trips(35)
	if results, _ := g.results(); len(results) != 1 || results[0] == wire.RetryLater {
		t.Errorf("when its turn had come, it heard %v", results)
	}
}

// A gateway repeats after one to one and a half times the wait that it was last told, and otherwise after 3 to 5 s.
func TestAGatewayWhoseAnswerIsLostRepeatsSoonHoweverLongTheQueue(t *testing.T) {
	for _, queued := range []int{30, 60, 90, 140, 200} {
		b := crowd(t, 2*queued, false)
		b.trips(queued)
		g := b.gateway("meter/last")
		var earliest, latest time.Duration
		sent := 0
		for answered := false; !answered; {
			if b.now >= earliest {
				b.arrive(g.seal(write("meter/last", 1)))
				earliest, latest, sent = b.now+3*time.Second, b.now+5*time.Second, sent+1
			}
			b.trips(1)
			switch results, wait := g.results(); {
			case wait > 0:
				earliest, latest = b.now+wait, b.now+wait*3/2
			case len(results) > 0:
				answered = true
			}
		}
		if late := latest - b.now; late > 5200*time.Millisecond || sent > 3 {
			t.Errorf("behind %d trips it sent %d datagrams, and might have sent the next %v after its answer", queued, sent, late)
		}
	}
}

func TestAStalledQueueNamesNoTime(t *testing.T) {
	b := crowd(t, 60, false)
	b.trips(5)
	b.pass(6 * time.Second)
	b.replies()
	g := b.gateway("meter/last")
	b.arrive(g.seal(write("meter/last", 1)))
	b.pass(100 * time.Millisecond)
	g.expect("while the primary answers nothing", "held")
}

func TestAPriorityGatewayIsNotPausedByALongQueue(t *testing.T) {
	b := crowd(t, 60, true)
	b.trips(30)
	g := b.gateway("meter/last")
	b.arrive(g.seal(write("meter/last", 1)))
	b.trips(1)
	if results, _ := g.results(); len(results) != 0 {
		t.Errorf("it heard %v", results)
	}
}

// The stall has aged the queue, and lengthened the last trip.
func TestAStallThatHasEndedIsNotNamedAsAWait(t *testing.T) {
	b := crowd(t, 12, false)
	b.trips(2)
	b.pass(6 * time.Second)
	b.trips(1)
	g := b.gateway("meter/last")
	b.arrive(g.seal(write("meter/last", 1)))
	b.trips(1)
	if results, wait := g.results(); len(results) != 0 {
		t.Errorf("behind about a second of work, it heard %v and was to wait %v", results, wait)
	}
}

// Nothing calls back a gateway that has been told to wait.
func TestAGatewayInALongQueueWouldSoonLeaveAnEdgeThatDied(t *testing.T) {
	b := crowd(t, 400, false)
	b.trips(200)
	g := b.gateway("meter/last")
	b.arrive(g.seal(write("meter/last", 1)))
	b.trips(1)
	var shown error
	if _, wait := g.results(); wait > 5*time.Second {
		shown = fmt.Errorf("it sends nothing for at least %v", wait)
	}
	knownbug.Expect(t, shown)
}
