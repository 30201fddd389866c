package edge

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/wire"
)

// sendFleet sends every part of a command.
func (c *client) sendFleet(id string, total int) {
	for first := 0; first < total; first += wire.MaxPartRecipients {
		part := wire.FleetPart{
			Total: uint32(total), First: uint32(first), Count: uint16(min(total-first, wire.MaxPartRecipients)), Topic: wire.Template{Before: []byte("commands/")},
		}
		for range part.Count {
			part.Names = wire.AppendText(part.Names, "valve")
		}
		c.send((&wire.FleetRequest{Op: wire.FleetSend, ID: []byte(id), Part: part}).Append(nil))
	}
}

func (w *world) sender(name string) *client {
	return w.open(Identity{Name: name, Role: Gateway, Speaks: wire.Format5}, StreamTerms)
}

// passWith lets time pass while the read side has a backlog.
func (w *world) passWith(d time.Duration, backlog reads.Backlog) {
	for end := w.now + d; w.now < end; w.settle() {
		w.pass(TickInterval)
		w.core.SetBacklog(w.now, backlog)
	}
}

// putOff counts the answers that say so.
func (c *client) putOff() (count int) {
	for _, frame := range c.frames {
		var a wire.FleetAnswer
		count += int(wire.Flag(a.Decode(frame.Body()) == nil && a.Result == wire.RetryLater && string(a.Data) == wire.WhyPutOff, 1))
	}
	return count
}

// withFlows adds the wake-ups of some senders' commands, in equal shares.
func withFlows(b reads.Backlog, id string, senders ...string) reads.Backlog {
	b.Flows = map[uint64]int{}
	for _, sender := range senders {
		b.Flows[reads.FlowOf([]byte(sender), wire.Headers(nil).Add([]byte(wire.CommandHeader), []byte(id)))] = int(b.Takes.Seconds()*b.Rate) / len(senders)
	}
	return b
}

func TestASenderWithNothingInTheBacklogGoesOnWhileOneThatFillsItWaits(t *testing.T) {
	t.Parallel()
	w, backlog := newWorld(t, 8, Config{}), withFlows(reads.Backlog{Takes: 2 * reads.LongBacklog, Rate: 20_480}, "shed", "a")
	w.passWith(time.Second, backlog)
	a, b := w.sender("a"), w.sender("b")
	a.sendFleet("shed", 32*wire.MaxPartRecipients)
	b.sendFleet("shed", 32*wire.MaxPartRecipients)
	if w.passWith(time.Second/2, backlog); len(a.frames) > 0 || len(b.frames) != 3 {
		t.Errorf("in half a second they have %d and %d parts stored", len(a.frames), len(b.frames))
	}
}

func TestPartsPassAtTheRateOfWakeUpsWhileThoseWaitAndQuicklyOtherwise(t *testing.T) {
	t.Parallel()
	const parts, rate = 64, 20_480
	for takes, want := range map[time.Duration][2]int{0: {parts, parts}, reads.LongBacklog / 2: {4, 7}, reads.LongBacklog: {0, 0}} {
		w, backlog := newWorld(t, 8, Config{}), reads.Backlog{Takes: takes, Rate: rate}
		if takes == reads.LongBacklog {
			backlog = withFlows(backlog, "shed", "a", "b")
		}
		w.passWith(time.Second, backlog)
		a, b := w.sender("a"), w.sender("b")
		a.sendFleet("shed", parts/2*wire.MaxPartRecipients)
		b.sendFleet("shed", parts/2*wire.MaxPartRecipients)
		w.passWith(time.Second/2, backlog)
		if passed := len(a.frames) + len(b.frames); passed < want[0] || passed > want[1] || a.putOff()+b.putOff() > 0 {
			t.Errorf("with a backlog of %v, %d parts pass in half a second, want %v", takes, passed, want)
		}
		w.core.Closed(w.now, b.conn)
		if w.passWith(longestHold, backlog); len(a.frames) != parts/2 || (a.putOff() > 0) != (takes > 0) {
			t.Errorf("with a backlog of %v, a sender has %d answers, of which %d put it off", takes, len(a.frames), a.putOff())
		}
		w.requireIdle()
	}
}

// Otherwise many edges together pass a million recipients before their feeds have shown the first.
func TestPartsDoNotRushInWhileTheFeedHasYetToShowThem(t *testing.T) {
	t.Parallel()
	w, backlog := newWorld(t, 8, Config{}), reads.Backlog{Rate: 8000, Watching: true}
	w.passWith(time.Second, backlog)
	a := w.sender("a")
	a.sendFleet("shed", 32*wire.MaxPartRecipients)
	if w.passWith(time.Second*3/10, backlog); len(a.frames) < 3 || len(a.frames) > 5 {
		t.Errorf("%d parts have passed", len(a.frames))
	}
}

func TestASmallCommandPassesALargeOneOfTheSameSender(t *testing.T) {
	t.Parallel()
	w, long := newWorld(t, 8, Config{}), reads.Backlog{Takes: reads.LongBacklog, Rate: 8000}
	w.passWith(time.Second, long)
	large, middling, small := w.sender("room"), w.sender("room"), w.sender("room")
	large.sendFleet("large", 32*wire.MaxPartRecipients) // its first part takes all the credit
	middling.sendFleet("middling", 500)
	small.sendFleet("small", 1)
	if w.settle(); len(small.frames) != 1 || len(middling.frames) > 0 || len(large.frames) != 1 {
		t.Fatalf("they have %d, %d and %d answers", len(large.frames), len(middling.frames), len(small.frames))
	}
	if w.passWith(time.Second/2, long); len(middling.frames) != 1 || len(large.frames) != 1 {
		t.Errorf("once there is credit they have %d and %d answers", len(large.frames), len(middling.frames))
	}
}

func TestOnlyTheWriterWhoseCommandsWaitIsPutOff(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, Config{})
	room, meter := w.registered("room"), w.registered("meter")
	w.core.SetBacklog(w.now, reads.Backlog{Takes: reads.LongBacklog, Rate: 8000, Flows: map[uint64]int{reads.FlowOf([]byte("room"), nil): 4000}})
	room.submit(1)
	meter.submit(1)
	w.settle()
	if a, b := room.answers(), meter.answers(); len(a) != 1 || a[0].Result != wire.RetryLater || len(b) != 1 || b[0].Result != wire.OK || w.core.Stats(w.now).PutOff != 1 {
		t.Fatalf("they are answered %+v and %+v", a, b)
	}
	w.passWith(time.Second, reads.Backlog{Rate: 8000})
	room.submit(1)
	if w.settle(); room.answers()[0].Result != wire.OK {
		t.Error("it is still put off")
	}
}
