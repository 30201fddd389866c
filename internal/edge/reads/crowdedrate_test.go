package reads

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const modelStep = time.Millisecond

// A modelServer works off a queue at so many a second, but stands still now and then.
type modelServer struct {
	capacity, queue float64
	stallsEvery     int // steps, on average
	stalledUntil    time.Duration
}

func (s *modelServer) step(now time.Duration, dice *rand.Rand) (done float64) {
	if dice.IntN(s.stallsEvery) == 0 {
		s.stalledUntil = now + time.Duration(10+dice.IntN(60))*time.Millisecond
	}
	if now >= s.stalledUntil {
		done = min(s.queue, s.capacity*modelStep.Seconds())
	}
	s.queue -= done
	return done
}

func (s *modelServer) wait(now time.Duration) time.Duration {
	return max(0, s.stalledUntil-now) + time.Duration(s.queue/s.capacity*float64(time.Second))
}

// A modelLink spreads what it is given over some later steps.
type modelLink [512]float64

func (l *modelLink) put(now time.Duration, amount float64, from, to int) {
	for i := from; i < to; i += 8 {
		l[(int(now/modelStep)+i)%len(l)] += amount * 8 / float64(to-from)
	}
}

func (l *modelLink) take(now time.Duration) (amount float64) {
	at := &l[int(now/modelStep)%len(l)]
	amount, *at = *at, 0
	return amount
}

type modelEdge struct {
	modelServer
	rate       wakeRate
	trip       time.Duration // at the least
	collecting modelLink
	returns    [2]time.Duration
	left       int
}

// A crowd is thirty edges in three sites, on shared machines, that each have a thirtieth of a million gateways to wake.
// A third of the primary's work is for permits, and the rest comes a round trip later.
type crowd struct {
	primary, edges float64 // what each can serve in a second
	// A trip takes so much longer in a broadcast, whatever its rate, since it then finds others' entries on their way.
	busy time.Duration
}

// serve returns when half of the edges had woken their gateways, and the last. It also returns the p99 of the wait at the primary.
func (c crowd) serve(seed uint64) (half, last, wait time.Duration) {
	const begin = 3 * time.Second
	dice, edges := rand.New(rand.NewPCG(seed, 1)), make([]modelEdge, 30)
	for i := range edges {
		edges[i] = modelEdge{rate: newWakeRate(math.Inf(1)), trip: time.Duration(14+10*min(i%3, 1)) * time.Millisecond, left: 1_000_000 / len(edges)}
		edges[i].modelServer = modelServer{capacity: c.edges, stallsEvery: 40 + 4*i*i}
	}
	primary, confirming := modelServer{capacity: c.primary, stallsEvery: 700}, modelLink{}
	var finished, waits []time.Duration
	for now := modelStep; len(finished) < len(edges); now += modelStep {
		primary.queue += confirming.take(now)
		primary.step(now, dice)
		for i := range edges {
			e, woken := &edges[i], 0.0
			for ; now >= begin && e.left > 0 && e.rate.allows(now); e.rate.credit-- {
				if woken, e.left = woken+1, e.left-1; e.left == 0 {
					finished = append(finished, now-begin)
				}
			}
			e.collecting.put(now, woken, 40, 120)
			e.queue += e.collecting.take(now)
			collected := e.step(now, dice)
			primary.queue += collected / 3
			confirming.put(now, collected*2/3, 120, 200)
			for kind, t := range []*trips{&e.rate.barriers, &e.rate.permits} {
				if now < e.returns[kind] || t == &e.rate.permits && now < begin+100*modelStep {
					continue
				}
				if t.underWay {
					t.end(now)
				}
				t.begin(now)
				e.returns[kind] = now + e.trip + e.wait(now) + primary.wait(now) + time.Duration(dice.ExpFloat64()*float64(8*modelStep))
				if now > begin {
					e.returns[kind] += c.busy/2 + time.Duration(dice.Float64()*float64(c.busy))
				}
			}
			e.rate.review(now)
		}
		if now >= begin {
			waits = append(waits, primary.wait(now))
		}
	}
	slices.Sort(waits)
	return finished[len(finished)/2], finished[len(finished)-1], waits[len(waits)*99/100]
}

func TestThirtyEdgesOnSharedMachinesFindWhatThePrimaryCanServe(t *testing.T) {
	for _, c := range []crowd{
		{primary: 125_000, edges: 25_000, busy: 15 * time.Millisecond},
		{primary: 250_000, edges: 25_000, busy: 15 * time.Millisecond},
		{primary: 500_000, edges: 25_000, busy: 15 * time.Millisecond},
		{primary: 500_000, edges: 25_000, busy: 60 * time.Millisecond},
	} {
		const seeds = 4
		var half, last, wait time.Duration
		for seed := range uint64(seeds) {
			h, l, w := c.serve(seed)
			half, last, wait = half+h/seeds, last+l/seeds, wait+w/seeds
		}
		// The slowest edge stands still for half of the time. Gateways repeat their requests after a second.
		least := time.Duration(1e6 / c.primary * float64(time.Second))
		if half > least+time.Second || last > least+4*time.Second || wait > 800*time.Millisecond {
			t.Errorf("%+v needs %v: half of the edges take %v and the last %v, and the primary has a queue of %v", c, least, half, last, wait)
		}
	}
}
