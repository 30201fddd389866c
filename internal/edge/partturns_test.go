package edge

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A broadcaster keeps so many commands of one length under way, each a new one.
type broadcaster struct {
	*client
	length, atOnce, sent int
}

func (b *broadcaster) parts() int {
	return (b.length + wire.MaxPartRecipients - 1) / wire.MaxPartRecipients
}

func (b *broadcaster) refill() {
	for ; b.sent < len(b.frames)/b.parts()+b.atOnce; b.sent++ {
		b.sendFleet(fmt.Sprint(b.length, "-", b.sent), b.length)
	}
}

func (b *broadcaster) recipients() int { return (len(b.frames) - b.putOff()) * b.length / b.parts() }

func TestSendersGetEqualSharesWhateverTheirListsAndHoweverManyTheyHaveUnderWay(t *testing.T) {
	t.Parallel()
	for _, lists := range [][2][2]int{
		{{1000, 12}, {2048, 1}}, {{100, 40}, {101, 10}}, {{fewRecipients, 60}, {4096, 1}}, {{32 << 10, 1}, {1024, 1}},
	} {
		w, backlog := newWorld(t, 8, Config{}), reads.Backlog{Takes: reads.LongBacklog / 2, Rate: 8000}
		w.passWith(time.Second, backlog)
		a := &broadcaster{client: w.sender("a"), length: lists[0][0], atOnce: lists[0][1]}
		b := &broadcaster{client: w.sender("b"), length: lists[1][0], atOnce: lists[1][1]}
		for range 1000 {
			a.refill()
			b.refill()
			w.passWith(TickInterval, backlog)
		}
		if x, y := a.recipients(), b.recipients(); 3*min(x, y) < 2*max(x, y) || x+y > 50_000 {
			t.Errorf("with the lists %v they have stored %d and %d recipients", lists, x, y)
		}
	}
}

func TestShorterListsDoNotStarveALongerOne(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"another", "districts"} {
		w, backlog := newWorld(t, 8, Config{}), reads.Backlog{Takes: reads.LongBacklog / 2, Rate: 8000}
		w.passWith(time.Second, backlog)
		districts, other := &broadcaster{client: w.sender("districts"), length: 1000, atOnce: 12}, w.sender(name)
		for i, asked := 0, 0; len(other.frames)-other.putOff() < 2; i++ {
			if districts.refill(); i == 800 {
				t.Fatalf("%d recipients of the shorter lists have passed, and %d parts of %s", districts.recipients(), len(other.frames)-other.putOff(), name)
			}
			if i%25 == 24 && len(other.frames) == asked { // it repeats what was put off, after a pause
				other.sendFleet("longer", 2000)
				asked += 2
			}
			w.passWith(TickInterval, backlog)
		}
	}
}

func TestSendersThatFillTheGateLeaveRoomForAnother(t *testing.T) {
	t.Parallel()
	w, backlog := newWorld(t, 8, Config{}), reads.Backlog{Takes: reads.LongBacklog / 2, Rate: 8000}
	w.passWith(time.Second, backlog)
	for i := 0; w.core.Stats(w.now).PutOff == 0; i++ {
		if i == 100 {
			t.Fatal("the gate does not fill")
		}
		w.sender(fmt.Sprint("flood-", i)).sendFleet("flood", 64*wire.MaxPartRecipients)
	}
	other := w.sender("other")
	other.sendFleet("other", wire.MaxPartRecipients)
	if w.settle(); other.putOff() > 0 || w.core.commands.parts.held.bytes > maxHeldBytes {
		t.Errorf("it is put off %d times, and the gate holds %d bytes", other.putOff(), w.core.commands.parts.held.bytes)
	}
}
