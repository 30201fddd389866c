package reads

import (
	"fmt"
	"math"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// fleet registers so many gateways.
func (w *world) fleet(count int) (all []*sleeper) {
	for i := range uint64(count) {
		all = append(all, w.register(i, fmt.Sprintf("commands/%d/", i)))
	}
	return all
}

func (w *world) writeAs(sender string, gateway int) {
	w.write(fmt.Sprintf("commands/%d/shed", gateway), 10)
	w.log[len(w.log)-1].Credential = []byte(sender)
}

func woken(fleet []*sleeper) (count int) {
	for _, s := range fleet {
		count += int(wire.Flag(len(s.news) > 1, 1))
	}
	return count
}

func TestAnUrgentCommandDoesNotWaitBehindABroadcastOfManySenders(t *testing.T) {
	w := newWorld(t)
	fleet := w.fleet(20_001)
	for i := range 20_000 {
		w.writeAs(fmt.Sprint("room-", i%500), i)
	}
	w.pass(5 * tick)
	backlog := w.core.Backlog()
	if n := woken(fleet); n == 0 || n > 1000 || !backlog.PutsOff([]byte("room-7")) || backlog.PutsOff([]byte("urgent")) {
		t.Fatalf("after 50 ms %d are woken, and the rest take %v", n, backlog.Takes)
	}
	for _, gateway := range []int{20_000, 19_999} { // the second is last in the broadcast too
		w.writeAs("urgent", gateway)
		newest := w.head()
		if w.pass(10 * tick); fleet[gateway].last().Newest != newest {
			t.Errorf("gateway %d is told %+v", gateway, fleet[gateway].news)
		}
	}
	if w.pass(2 * time.Second); woken(fleet) != len(fleet) || w.core.Stats().Woken != uint64(len(fleet)) || w.core.Stats().Unwoken != 0 {
		t.Errorf("%d are woken in the end: %+v", woken(fleet), w.core.Stats())
	}
}

func TestAnUrgentCommandForSeveralRecipientsOfABroadcastOvertakesIt(t *testing.T) {
	const urgent = 40
	for _, standby := range []bool{false, true} {
		w := newWorld(t)
		w.core.wakeRate = newWakeRate(firstWakeRate)
		fleet := make([]*sleeper, 30_000)
		for i := range fleet {
			fleet[i] = new(sleeper)
			w.core.Listen(w.now, &Registration{Reader: uint64(i), After: w.head(), Lasts: time.Hour, Prefix: fmt.Sprintf("commands/%d/", i), Stem: "commands/", Standby: standby}, fleet[i])
		}
		w.pass(time.Second)
		for i := range fleet {
			w.writeAs("room", i)
		}
		w.pass(5 * tick)
		for i := range urgent {
			w.writeAs("urgent", len(fleet)-urgent+i)
		}
		w.pass(10*tick + time.Duration(wire.Flag(standby, 1))*longStart)
		if n := woken(fleet[len(fleet)-urgent:]); n < urgent || woken(fleet) > len(fleet)*3/4 {
			t.Errorf("standby %t: %d of its %d recipients are woken, and %d of the broadcast's", standby, n, urgent, woken(fleet))
		}
	}
}

func TestListenersThatMustConnectAreWokenOnlyAsFastAsHandshakesAreAnswered(t *testing.T) {
	const capacity = 600 * float64(tick) / float64(time.Second)
	w := newWorld(t)
	fleet := w.fleet(8001)
	large, small := fleet[:6000], fleet[6000:]
	for i := range large {
		w.write(fmt.Sprintf("commands/%d/firmware", i), 1500)
	}
	var dialled [20]int // a dial comes so many ticks after its wake-up
	waiting, longest := 0.0, 0.0
	for i, before := 0, 0; woken(large) < len(large); i++ {
		switch i {
		case 200: // a further record is no reason to wake them sooner, and other gateways do not wait for them
			for i := range fleet {
				w.writeAs("room", i)
			}
		case 250:
			if woken(small) < len(small) {
				t.Errorf("only %d are woken for small records", woken(small))
			}
		case 1500:
			t.Fatalf("only %d are woken in 15 s", woken(large))
		}
		w.pass(tick)
		at := &dialled[i%len(dialled)]
		waiting, *at, before = waiting+float64(*at), woken(large)-before, woken(large)
		answered, slow := int(min(waiting, capacity)), int(wire.Flag(waiting > 5*capacity, 1))
		w.core.Handshakes(answered*(1-slow), answered*slow)
		waiting, longest = waiting-float64(answered), max(longest, waiting)
	}
	if wait := time.Duration(longest/capacity) * tick; wait > 300*time.Millisecond {
		t.Errorf("a handshake has waited for %v", wait)
	}
}

func TestTwoFleetCommandsOfOneSenderTakeTurns(t *testing.T) {
	w := newWorld(t)
	fleet := w.fleet(5001)
	for i := range fleet {
		w.writeAs("room", i)
		r := &w.log[len(w.log)-1]
		r.Session, r.Headers = wire.SessionID(r.Commit), wire.Headers(nil).Add([]byte(wire.CommandHeader), fmt.Append(nil, "id", i/5000))
	}
	if w.pass(2 * tick); woken(fleet[5000:]) != 1 || woken(fleet) > 1000 {
		t.Errorf("%d are woken, and the last command's gateway is told %+v", woken(fleet), fleet[5000].news)
	}
}

func TestAFleetThatSharesAPrefixIsWokenOnceForManyRecords(t *testing.T) {
	w := newWorld(t)
	var fleet []*sleeper
	for i := range uint64(3000) {
		fleet = append(fleet, w.register(i, "commands/all/"))
	}
	for range 3 {
		w.write("commands/all/shed", 10)
	}
	if w.pass(time.Second); woken(fleet) != len(fleet) || w.core.Stats().Woken != uint64(len(fleet)) {
		t.Errorf("%d are woken: %+v", woken(fleet), w.core.Stats())
	}
}

func TestWakeUpsThatOtherEdgesHaveMadeNeedlessPutNoSenderOff(t *testing.T) {
	w := newWorld(t)
	w.core.wakeRate = newWakeRate(2000)
	w.fleet(20_000)
	for i := range 20_000 {
		w.writeAs("room", i)
	}
	if w.pass(2 * tick); !new(w.core.Backlog()).PutsOff([]byte("room")) {
		t.Fatalf("the backlog takes %v", w.core.Backlog().Takes)
	}
	for i := range uint64(20_000) {
		if i%10 != 0 { // it has had its command, and registers again
			w.core.Listen(w.now, &Registration{Reader: i, After: w.head(), Lasts: time.Hour, Prefix: fmt.Sprintf("commands/%d/", i), Stem: "commands/"}, new(sleeper))
		}
	}
	if w.pass(time.Second / 4); new(w.core.Backlog()).PutsOff([]byte("room")) || w.core.Stats().Unwoken < 10_000 {
		t.Errorf("%d wait, and take %v", w.core.Stats().Unwoken, w.core.Backlog().Takes)
	}
}

// These are the readers by TLS, HTTPS and MQTT.
func TestGatewaysThatWaitInAReadTakeTheirTurnsAndAConsumerDoesNot(t *testing.T) {
	w := newWorld(t)
	var readers []*client
	for i := range 2001 {
		c := &client{w: w, gateway: i < 2000, fetch: wire.Fetch{Prefix: fmt.Appendf(nil, "commands/%d/", i), After: w.head()}}
		c.Client, w.clients, readers = NewClient(c), append(w.clients, c), append(readers, c)
		c.ask()
	}
	w.pass(time.Second)
	served := func() (count int) {
		for _, c := range readers {
			count += c.records
		}
		return count
	}
	for i := range readers {
		w.writeAs("room", i)
	}
	if w.pass(2 * tick); served() > 500 || readers[2000].records != 1 {
		t.Fatalf("after 20 ms %d are served, and the consumer has %d", served(), readers[2000].records)
	}
	if w.pass(time.Second / 2); served() != len(readers) {
		t.Errorf("in the end %d are served", served())
	}
}

// A cluster serves so many gateways a second, each 100 ms after its wake-up. Its trips wait behind those that have come.
func serveBroadcast(capacity float64, usual time.Duration) (served float64, longest time.Duration) {
	const step, seconds = time.Millisecond, 10
	w := newWakeRate(math.Inf(1))
	w.barriers.usual = usual
	var coming [100]float64
	var queue float64
	var returns time.Duration
	for now := step; now < seconds*time.Second; now += step {
		at := &coming[int(now/step)%len(coming)]
		queue, *at = queue+*at, 0
		done := min(queue, capacity*step.Seconds())
		queue, served = queue-done, served+done
		for ; w.allows(now); w.credit-- {
			*at++
		}
		if wait := time.Duration(queue / capacity * float64(time.Second)); now >= returns {
			if w.barriers.underWay {
				w.barriers.end(now)
			}
			w.barriers.begin(now)
			if returns = now + usual + wait; now > 2*time.Second {
				longest = max(longest, wait)
			}
		}
		w.review(now)
	}
	return served / seconds, longest
}

func TestTheRateFindsWhatAClusterCanServe(t *testing.T) {
	for _, capacity := range []float64{5000, 20_000, 100_000} {
		for _, usual := range []time.Duration{2 * time.Millisecond, 30 * time.Millisecond} {
			if served, longest := serveBroadcast(capacity, usual); served < capacity*0.7 || longest > 80*time.Millisecond {
				t.Errorf("a cluster for %.0f a second, %v away, serves %.0f, and others wait up to %v", capacity, usual, served, longest)
			}
		}
	}
}

func TestTheRateRecoversWhenThePrimaryHasMovedFurtherAway(t *testing.T) {
	w := newWakeRate(math.Inf(1))
	w.barriers.usual = time.Millisecond
	for now := time.Duration(0); now < 5*time.Second; {
		w.barriers.begin(now)
		for now += 60 * time.Millisecond; w.allows(now); {
			w.credit--
		}
		w.barriers.end(now)
		w.review(now)
	}
	if w.perSecond < firstWakeRate {
		t.Errorf("the rate is %.0f", w.perSecond)
	}
}
