package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/standin"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

const instant = 15 * time.Millisecond // enough for a request to arrive, but not its answer

// unheard commits writes whose answers are all lost, and then cuts the link.
func (d *device) unheard(payloads ...string) {
	d.in.loss = 1
	d.write(payloads...)
	d.run(instant)
	d.out.loss = 1
}

func (d *device) heal() {
	d.in, d.out = path{}, path{}
	d.linkUp()
	d.run(10 * time.Second)
}

// Redpanda 3039: a client that changes identity and resends writes twice.
func TestSixteenLostRepliesAreReplayed(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.connected("gw")
	d.unheard(numbered("w", 16)...)
	d.heal()
	d.wantOutcomes(times(16, Acknowledged)...)
	d.wantOriginalReplies()
	w.wantStored(numbered("w", 16)...)
}

// The same, when the session is gone and so is its receipt.
func TestNoReceiptMeansUnknownAndNoResend(t *testing.T) {
	w := newWorld(t, 1, func(l *broker.Limits) { l.Receipts = 0 })
	d := w.connected("gw")
	d.unheard(numbered("w", 16)...)
	d.write("next")
	w.cluster.EndSession(w.now, "gw")
	d.heal()
	d.wantOutcomes(append(times(16, Unknown), Acknowledged)...)
	w.wantStored(append(numbered("w", 16), "next")...)
}

// withoutKeptReplies makes an ending what it is in format 1.
func withoutKeptReplies(a *wire.Answer) {
	if a.Result == wire.Stale || a.Result == wire.SessionEnded {
		a.Replies = nil
	}
}

func TestReceiptTellsWhichWritesRan(t *testing.T) {
	for _, knowsSession := range []bool{false, true} {
		w := newWorld(t, 1, nil)
		d := w.connected("gw")
		if knowsSession {
			d.core.Register()
			d.step()
			w.run(time.Second)
			d.giveStanding()
		}
		d.add("t", "ran")
		d.add(standin.DeniedPrefix+"t", "refused")
		d.unheard("ran too")
		d.write("never arrived")
		w.cluster.EndSession(w.now, "gw")
		d.tamper = withoutKeptReplies
		d.heal()
		d.wantOutcomes(ReplyLost, Refused, ReplyLost, Acknowledged)
		w.wantStored("ran", "ran too", "never arrived")
		if r := w.cluster.Records()[0]; d.outcomes[0].Session != r.Session || d.outcomes[0].Request != r.Request {
			t.Errorf("outcome %+v names another request than record %+v", d.outcomes[0].Outcome, r)
		}
	}
}

func TestReceiptThatDisagreesProvesNothing(t *testing.T) {
	for name, change := range map[string]func(*wire.Receipt){
		"digest":                     func(r *wire.Receipt) { r.Digest++ },
		"another session":            func(r *wire.Receipt) { r.Session++ },
		"more than was sent":         func(r *wire.Receipt) { r.Through += 2 },
		"less than was acknowledged": func(r *wire.Receipt) { *r = wire.Receipt{} },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, nil)
			d := w.connected("gw")
			d.write("first")
			w.run(time.Second)
			d.unheard("ran")
			d.write("never arrived")
			w.cluster.EndSession(w.now, "gw")
			d.tamper = func(a *wire.Answer) { change(&a.Receipt) }
			d.heal()
			d.wantOutcomes(Acknowledged, Unknown, Unknown)
			w.wantStored("first", "ran")
		})
	}
}

// Iggy 3753: newcomers push a live session out, and its retry runs again.
func TestEvictedGatewayDoesNotRunItsWriteAgain(t *testing.T) {
	w := leasing(t, slots(1))
	a, b := w.connected("a"), w.connected("b")
	a.unheard("a1")
	b.write("b1")
	w.run(20 * time.Second)
	b.wantOutcomes()
	if !b.core.Deferred() {
		t.Error("the newcomer does not know that it was told to retry later")
	}
	w.run(20 * time.Second)
	b.wantOutcomes(Acknowledged)
	a.heal()
	a.wantOutcomes(Acknowledged)
	a.wantOriginalReplies()
	w.wantStored("a1", "b1")
}

// Pulsar 20128: a lower number arrives after a higher one.
func TestOvertakenWriteIsRepeatedAtTheGap(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.connected("gw")
	d.write("1", "2", "3")
	w.run(time.Second)
	d.out.loss = 1
	d.write("4")
	d.out.loss = 0
	d.write("5")
	w.run(minSlack) // less than any timeout
	d.wantOutcomes(times(5, Acknowledged)...)
	w.wantStored("1", "2", "3", "4", "5")
}

func TestAGatewayLeavesASessionThatAwaitsAnAnsweredRequest(t *testing.T) {
	begin := func() (*world, *device) {
		w := newWorld(t, 1, nil)
		d := w.connected("gw")
		d.write("kept")
		w.run(time.Second)
		return w, d
	}
	copied, _ := begin()
	w, d := begin()
	d.write("lost")
	w.run(time.Second)
	w.cluster = copied.cluster
	for range 5 { // so that its commit numbers pass the gateway's
		w.cluster.EndSession(w.now, "nobody")
	}
	d.write("doubtful")
	w.run(5 * time.Second)
	d.write("new")
	w.run(time.Minute)
	d.wantOutcomes(Acknowledged, Acknowledged, Unknown, Acknowledged)
	w.wantStored("kept", "new")
}

// Pulsar 6273: a duplicate and new writes share a frame.
func TestRepeatSharesAFrameWithNewWrites(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.connected("gw")
	d.unheard("3")
	d.write("4", "5")
	d.sent = nil
	d.heal()
	var m wire.Submit
	if err := m.Decode(d.sent[0].Body()); err != nil || len(m.Writes) != 3 {
		t.Fatalf("the first frame has %d writes, want 3 (%v)", len(m.Writes), err)
	}
	d.wantOutcomes(times(3, Acknowledged)...)
	d.wantOriginalReplies()
	w.wantStored("3", "4", "5")
}

// Ozone 9711: "busy" becomes a write's final reply.
func TestRetryLaterIsNeverAnOutcome(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.connected("gw")
	d.write("1")
	w.run(time.Second)
	w.cluster.Full = true
	d.write("2", "3")
	w.run(time.Minute)
	d.wantOutcomes(Acknowledged)
	if sent := d.core.Stats().FramesSent; sent > 70 {
		t.Errorf("%d frames in a minute of refusals", sent)
	}
	w.cluster.Full = false
	w.run(2 * time.Second)
	d.wantOutcomes(times(3, Acknowledged)...)
	w.wantStored("1", "2", "3")
}

// Bufstream: a delayed control message acts on a later session.
func TestLateFramesDoNotTouchALaterSession(t *testing.T) {
	w := newWorld(t, 1, slots(1))
	d := w.connected("gw")
	d.write("1")
	w.run(time.Second)
	old := slices.Clone(d.sent) // a registration and its close
	d.in.loss = 1
	d.write("2")
	w.run(instant)
	d.in.loss = 0
	for _, frame := range old {
		d.send(frame)
	}
	w.run(time.Second)
	d.wantOutcomes(Acknowledged, Acknowledged)
	w.wantStored("1", "2")
}

func TestRebootCarriesOn(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.connected("gw")
	d.unheard(numbered("w", 20)...)
	d.in, d.out, d.window = path{}, path{}, 4 // the saved session keeps its window of 16
	d.reboot()
	w.run(time.Second)
	d.wantOutcomes(times(20, Acknowledged)...)
	d.wantOriginalReplies()
	w.wantStored(numbered("w", 20)...)
}

func TestNewWritesAreNotRiskedOnASessionFromBeforeAReboot(t *testing.T) {
	w := newWorld(t, 1, func(l *broker.Limits) { l.Receipts = 0 })
	d := w.connected("gw")
	d.write("1")
	w.run(time.Second)
	w.cluster.EndSession(w.now, "gw")
	d.reboot()
	d.write("2")
	w.run(time.Second)
	d.wantOutcomes(Acknowledged, Acknowledged)
}

func TestWritesStopRidingOnceTheClusterForgetsTooFast(t *testing.T) {
	w := newWorld(t, 1, func(l *broker.Limits) { l.Sessions, l.Receipts = 1, 0 })
	a, b := w.connected("a"), w.connected("b")
	for i := range 4 {
		b.write(numbered("b", 4)[i])
		w.run(time.Second)
		a.write(numbered("a", 4)[i])
		w.run(time.Second)
	}
	a.wantOutcomes(Unknown, Acknowledged, Acknowledged, Acknowledged)
}

func TestFirstWritesDoNotRideOnALaggingGreeting(t *testing.T) {
	for name, start := range map[string]func(*device){
		"no saved state":  func(d *device) { d.saved = nil },
		"no saved commit": func(d *device) { d.saved = (&State{Cluster: d.cluster.ID}).Append(nil) },
		"another cluster": func(d *device) { d.saved = (&State{Cluster: [16]byte{9}, Commit: 500}).Append(nil) },
		"saved after only a greeting": func(d *device) {
			d.saved = nil
			d.reboot()
			d.run(time.Second)
			state := d.core.State()
			d.saved = state.Append(nil)
		},
	} {
		// Up to two sessions later, a stale answer is known. After more it is not.
		for sessions := range 6 {
			t.Run(fmt.Sprint(name, "/", sessions), func(t *testing.T) {
				w := newWorld(t, 1, nil)
				d := w.connected("gw")
				d.greeting = w.cluster.Greeting()
				earlier := numbered("w", sessions)
				for _, payload := range earlier {
					d.write(payload)
					w.run(time.Minute) // its idle session is closed
				}
				start(d)
				d.reboot()
				d.write("new")
				w.run(time.Second)
				d.wantOutcomes(times(sessions+1, Acknowledged)...)
				w.wantStored(append(earlier, "new")...)
			})
		}
	}
}

func TestOnlyTheFirstVisitOfANewClientTakesTwoRoundTrips(t *testing.T) {
	w := newWorld(t, 1, slots(1))
	d := w.connected("gw")
	d.saved = nil
	d.reboot()
	w.run(time.Second)
	for i, wait := range []time.Duration{2 * d.rttMax, d.rttMax} {
		d.write(fmt.Sprint(i))
		w.run(wait)
		d.wantOutcomes(times(i+1, Acknowledged)...)
		w.run(time.Second)
	}
}

func TestAnotherClusterMakesWritesInFlightUnknown(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.connected("gw")
	d.unheard(numbered("w", 17)...)
	w.cluster = standin.NewCluster(nil)
	w.cluster.ID[0]++
	d.heal()
	d.wantOutcomes(append(times(16, Unknown), Acknowledged)...)
	w.wantStored("w17")
}

func TestCopiedOutboxGetsUnknownAndMovesToANewSession(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.connected("gw")
	d.unheard("1")
	twin := w.connected("gw")
	twin.saved, twin.stored = d.saved, slices.Clone(d.stored)
	twin.reboot()
	d.heal()
	w.run(time.Second)
	if d.outcomes[0].Commit != twin.outcomes[0].Commit {
		t.Fatal("the copies have different replies to one write")
	}
	w.wantStored("1")

	// Both idle sessions were closed. Start one, copy it, and let the copies differ.
	d.giveStanding()
	d.unheard("2")
	twin.saved, twin.stored = d.saved, nil
	twin.add("t", "not 2")
	twin.stored, twin.unsaved = twin.unsaved, nil
	twin.reboot()
	w.run(time.Second)
	twin.write("3")
	w.run(time.Second)
	twin.wantOutcomes(Acknowledged, Unknown, Acknowledged)
	w.wantStored("1", "2", "3")
}

func TestThrowawayRegistrationCostsTheGatewayNothing(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.connected("gw")
	d.write("1")
	w.run(6 * time.Second)
	throwaway := w.connected("gw")
	throwaway.core.Register()
	throwaway.step()
	w.run(100 * time.Millisecond)
	throwaway.out.loss = 1
	if throwaway.core.LastSession() == 0 {
		t.Fatal("the idle session was not taken over")
	}
	d.write("2")
	w.run(100 * time.Millisecond)
	d.wantOutcomes(Acknowledged, Acknowledged)
	w.wantStored("1", "2")
}

func TestAnAbandonedWriteKeepsItsWholeReply(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.connected("gw")
	d.write("opens the session")
	w.run(100 * time.Millisecond)
	d.in.loss = 1
	d.write("unheard")
	w.run(instant)
	d.in.loss = 0
	d.write("heard")
	w.run(2 * instant)
	d.outcomes = d.core.Abandon()
	d.wantOutcomes(Unfinished, Acknowledged)
	d.wantOriginalReplies()
}
