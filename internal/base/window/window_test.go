package window

import (
	"testing"
	"time"
)

const (
	ms    = time.Millisecond
	piece = 32 << 10
)

// A pipeline serves pieces in order at a rate, and then delays each.
type pipeline struct {
	now, busyUntil time.Duration
	flights        []flight
	senders        []*sender
}

type sender struct {
	Window
	inFlight, passed int
}

type flight struct {
	*sender
	began, ends time.Duration
}

func (p *pipeline) join() *sender {
	s := &sender{Window: Window{Floor: 256 << 10, Ceiling: 64 << 20, Slack: 10 * ms}}
	p.senders = append(p.senders, s)
	return s
}

// run returns the share of the rate that was used, and the longest trip.
func (p *pipeline) run(length time.Duration, rate float64, delay time.Duration) (used float64, longest time.Duration) {
	service, pieces := time.Duration(piece/rate*float64(time.Second)), 0
	for _, s := range p.senders {
		s.passed = 0
	}
	for end := p.now + length; p.now < end; pieces++ {
		for _, s := range p.senders {
			for ; s.Admits(s.inFlight); s.inFlight += piece {
				p.busyUntil = max(p.busyUntil, p.now) + service
				p.flights = append(p.flights, flight{s, p.now, p.busyUntil + delay})
			}
		}
		f := p.flights[0]
		p.flights, p.now = p.flights[1:], max(p.now, f.ends)
		f.inFlight, f.passed, longest = f.inFlight-piece, f.passed+piece, max(longest, p.now-f.began)
		f.Passed(p.now, p.now-f.began)
		if len(p.senders) > 1 {
			f.Overtook(delay)
		}
	}
	return float64(pieces) * float64(service) / float64(length), longest
}

func TestAPipelineStaysBusyAndShortAsItChanges(t *testing.T) {
	var p pipeline
	p.join()
	for _, step := range []struct {
		rate  float64
		delay time.Duration
	}{{300e6, 2 * ms}, {60e6, 2 * ms}, {600e6, 2 * ms}, {300e6, 60 * ms}, {300e6, 2 * ms}} {
		p.run(15*time.Second, step.rate, step.delay)
		if used, longest := p.run(time.Minute, step.rate, step.delay); used < 0.97 || longest > 2*step.delay+25*ms {
			t.Errorf("%+v: %.0f%% of the rate was used, and a trip took %v", step, 100*used, longest)
		}
	}
}

func TestALatecomerGetsItsShare(t *testing.T) {
	var p pipeline
	first := p.join()
	p.run(5*time.Second, 300e6, 2*ms)
	late := p.join()
	p.run(5*time.Second, 300e6, 2*ms)
	if _, longest := p.run(10*time.Second, 300e6, 2*ms); first.passed < late.passed/3 || late.passed < first.passed/3 || longest > 40*ms {
		t.Errorf("the first passed %d bytes and the latecomer %d, and a trip took %v", first.passed, late.passed, longest)
	}
}

func TestBurstsAreNotHeldBackWhileThePipelineIsShort(t *testing.T) {
	w := Window{Floor: 128 << 10, Ceiling: 8 << 20, Slack: 20 * ms}
	const usual, trip = 200 << 10, 3 * ms
	for round := range 5 * cycleRounds {
		inFlight := usual
		if round%30 == 29 {
			inFlight *= 3
		}
		if !w.Admits(inFlight) && round > 10 {
			t.Fatalf("round %d: a window of %d bytes refused more beside %d", round, w.Size(), inFlight)
		}
		w.Passed(time.Duration(round)*trip, trip)
	}
	for round := range cycleRounds {
		w.Passed(time.Duration(5*cycleRounds+round)*trip, trip)
	}
	if w.Size() != w.Floor {
		t.Errorf("an unused window kept %d bytes", w.Size())
	}
}

func TestHurryShortensTheQueueForAWhile(t *testing.T) {
	const rate, delay = 300e6, 2 * ms
	var p pipeline
	s := p.join()
	longestAfter := func(settling time.Duration) time.Duration {
		p.run(settling, rate, delay)
		_, longest := p.run(3*time.Second, rate, delay)
		return longest
	}
	before := longestAfter(15 * time.Second)
	s.Hurry(p.now)
	if during, after := longestAfter(time.Second), longestAfter(hurryFor); during > before-s.Slack/3 || after < before-s.Slack/10 {
		t.Errorf("the longest trips were %v, %v and %v", before, during, after)
	}
}
