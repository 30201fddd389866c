package gateway

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// settled returns a device with a ticket that has written once, among so many edges.
func settled(t *testing.T, priority bool, edges int) *device {
	w := newWorld(t, 1, nil)
	w.edges, w.priority, w.transient = make([]fakeEdge, edges), priority, true
	d := w.withTicket("gw")
	d.timed("first")
	return d
}

// slowestWithout returns the longest wait of a write, over all the ways to lose so many edges of six, the gateway's own among them.
func slowestWithout(t *testing.T, priority bool, lost int) (slowest time.Duration) {
	for set := range 1 << 6 {
		d, count := settled(t, priority, 6), 0
		for i := range d.edges {
			d.edges[i].dead = set>>i&1 == 1
			count += set >> i & 1
		}
		if count == lost && d.edges[d.core.Memory().Edge-1].dead {
			slowest = max(slowest, d.timed("second"))
			d.run(time.Minute)
			d.wantStored("first", "second")
			d.wantOriginalReplies()
		}
	}
	return slowest
}

func TestASecondLostEdgeCostsAPriorityWriteNoTime(t *testing.T) {
	one, two, ordinary := slowestWithout(t, true, 1), slowestWithout(t, true, 2), slowestWithout(t, false, 2)
	if one == 0 || two != one || ordinary < one+80*ms {
		t.Errorf("it waits %v with one edge lost and %v with two, where an ordinary write waits %v", one, two, ordinary)
	}
	// The edge that had the copy is not tried again.
	if three, ordinary := slowestWithout(t, true, 3), slowestWithout(t, false, 3); three >= ordinary {
		t.Errorf("with three edges lost it waits %v, and an ordinary write %v", three, ordinary)
	}
}

func TestOnlyAPriorityWritesFirstRepeatGoesTwice(t *testing.T) {
	for _, c := range []struct {
		priority bool
		edges    int
		want     string
	}{{true, 6, "[1 2 1 1]"}, {true, 2, "[1 1 1 1]"}, {false, 6, "[1 1 1 1]"}} {
		d := settled(t, c.priority, c.edges)
		d.out.loss, d.datagramsOut = 1, 0
		var bursts []int
		for d.write("second"); len(bursts) < 4; d.run(ms) {
			if d.datagramsOut > 0 {
				bursts, d.datagramsOut = append(bursts, d.datagramsOut), 0
			}
		}
		if got := fmt.Sprint(bursts); got != c.want {
			t.Errorf("with priority %v and %d edges, the datagrams of each try were %v", c.priority, c.edges, got)
		}
	}
}

func TestAWriteIsNotWithdrawnWhileTheCopyAtTheThirdEdgeMayRun(t *testing.T) {
	d := settled(t, true, 6)
	d.out.loss, d.datagramsOut = 1, 0
	for d.write("second"); d.datagramsOut < 3; {
		d.run(ms)
	}
	s := d.core.state
	m := wire.Dropped{Session: s.Session, First: s.Done + 1, Writes: 1, Full: true}
	for dropped := 1; dropped <= 3; dropped++ {
		if err := d.core.ReceiveDatagram(d.now, 0, d.now, m.Append(nil)); err != nil {
			t.Fatal(err)
		}
		if withdrawn := d.core.Withdraw("second"); withdrawn != (dropped == 3) {
			t.Fatalf("with %d of three copies dropped, that it is withdrawn is %v", dropped, withdrawn)
		}
	}
}
