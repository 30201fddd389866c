package reads

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// serveBetweenSites is serveBroadcast on shared machines in three sites. An idle trip takes 24 ms and typically 6 more, which
// triple under load. The machine stands still for 80 ms about once a second, and the feed delays the broadcast's first 0.9 s by 60 ms.
func serveBetweenSites(capacity float64, seed uint64) (served float64, meanWait time.Duration) {
	const step, begin, seconds = time.Millisecond, 3 * time.Second, 10
	dice, w := rand.New(rand.NewPCG(seed, 1)), newWakeRate(math.Inf(1))
	var coming [100]float64
	var queue, load float64
	var returns [2]time.Duration
	var stalled time.Duration
	for now := step; now < begin+seconds*time.Second; now += step {
		at := &coming[int(now/step)%len(coming)]
		if queue, *at = queue+*at, 0; dice.IntN(1000) == 0 {
			stalled = now + 80*step
		}
		done := min(queue, capacity*step.Seconds())
		if now < stalled {
			done = 0
		}
		load += (done/step.Seconds()/capacity - load) / 50
		queue, served = queue-done, served+done
		for ; now >= begin && w.allows(now); w.credit-- {
			*at++
		}
		wait := time.Duration(queue / capacity * float64(time.Second))
		meanWait += wait / (seconds * time.Second / step)
		for i, t := range []*trips{&w.barriers, &w.permits} {
			if now < returns[i] || t == &w.permits && now <= begin+100*step {
				continue
			}
			if t.underWay {
				t.end(now)
			}
			t.begin(now)
			returns[i] = max(now, stalled) + time.Duration(24+6*i)*step + wait + time.Duration(dice.ExpFloat64()*float64(6*step)*(1+2*load))
			if now > begin && now < begin+900*step {
				returns[i] += 60 * step
			}
		}
		w.review(now)
	}
	return served / seconds, meanWait
}

func TestTripsThatVaryByThemselvesDoNotHoldTheRateDown(t *testing.T) {
	const capacity = 30_000
	for seed := range uint64(20) {
		if served, wait := serveBetweenSites(capacity, seed); served < capacity*0.4 || wait > 80*time.Millisecond {
			t.Errorf("with seed %d it serves %.0f a second, and others wait for a mean of %v", seed, served, wait)
		}
	}
}

// On thirty machines such edges took the primary's queue for usual, and left the others only the least rate.
func TestAnEdgeThatRunsOutOfWakeUpsNowAndThenDoesNotGetUsedToTheQueue(t *testing.T) {
	w := newWakeRate(math.Inf(1))
	w.barriers.usual, w.barriers.reviews = 20*time.Millisecond, usualReviews
	for now := time.Second; now < 1900*time.Millisecond; {
		w.barriers.begin(now)
		for now += 100 * time.Millisecond; now%(300*time.Millisecond) == 200*time.Millisecond && w.allows(now); {
			w.credit--
		}
		w.barriers.end(now)
		w.review(now)
	}
	if w.barriers.usual > 20*time.Millisecond {
		t.Errorf("it takes %v for usual", w.barriers.usual)
	}
}
