package main

import (
	"context"
	crand "crypto/rand"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	startUp     = 200 * time.Millisecond // time to start the goroutines
	warmUp      = time.Second
	drain       = 3 * time.Second // wait for writes still in flight at the end
	maxFailover = 40 * time.Second
)

var (
	eventAt = 3 * time.Second
	// eventRunning is set during an event that takes time.
	eventRunning atomic.Bool
)

// A writer is one in-flight slot of a connection. A call is one attempt; the
// load repeats it, with the same id, until it succeeds.
type writer func(ctx context.Context, id uint64, payload []byte) error

type result struct {
	PerSec         float64 // acknowledgements in the window
	P50, P99, P999 float64 // ms, of acknowledged writes due after the warm-up
	MaxGapMs       int     // longest time without an acknowledgement, after the warm-up
	EventGapMs     int     // the same in the half second after the workload's event
	P99Before      float64 // ms, of writes due after the warm-up and before the workload's event
	P99After       float64 // and of those due from the event on
	P99During      float64 `json:",omitempty"` // of those of them sent while a rebuild or a catch-up ran
	Acked          int64   // warm-up and drain included
	InDoubt        int64   // sent, and unanswered when the drain ended
	Unsent         int64   // open loop: due, but the connection never had a free slot
	Errors         int64   // attempts that failed and were retried
	FirstError     string  `json:",omitempty"`

	Thousands []int64 `json:",omitempty"` // of acknowledgements a second, in each period of the window
	timeline
}

// connect dials w.Conns connections, each of which yields w.Depth writers.
func connect(w workload, parallel int, dial func(conn int) ([]writer, error)) ([][]writer, error) {
	conns := make([][]writer, w.Conns)
	errs := make([]error, parallel)
	var wg sync.WaitGroup
	for p := range parallel {
		wg.Go(func() {
			for i := p; i < w.Conns && errs[p] == nil; i += parallel {
				conns[i], errs[p] = dial(i)
			}
		})
	}
	wg.Wait()
	for _, err := range errs {
		if err != nil {
			return nil, err
		}
	}
	return conns, nil
}

// remoteLoad is prepare for a peer whose clients run in this process.
func remoteLoad(w workload, dial func(conn int) (writer, error)) (func() (result, error), error) {
	debug.SetGCPercent(400) // the generator shares its cores with the servers
	conns, err := connect(w, 64, func(i int) ([]writer, error) {
		write, err := dial(i)
		return slices.Repeat([]writer{write}, w.Depth), err
	})
	runtime.GC()
	return func() (result, error) { return generate(w, conns), nil }, err
}

// A generator is the state of one run of a workload.
type generator struct {
	workload
	start   time.Time
	stopped atomic.Bool
	ackedAt []atomic.Bool // by millisecond since start

	mu        sync.Mutex
	res       result
	inWindow  []int64            // by period
	latencies [3][]time.Duration // of writes due before eventAt; from then on; and, again, those sent during the event
}

func generate(w workload, conns [][]writer) result {
	g := &generator{
		workload: w,
		start:    time.Now().Add(startUp),
		ackedAt:  make([]atomic.Bool, (w.Window + maxFailover + time.Minute).Milliseconds()),
		inWindow: make([]int64, (w.Window+period-1)/period),
	}
	var wg sync.WaitGroup
	var cancels []context.CancelFunc
	for i, slots := range conns {
		// One each, since a shared one is contended. dragonboat insists on a deadline.
		ctx, cancel := context.WithTimeout(context.Background(), w.Window+2*maxFailover)
		cancels = append(cancels, cancel)
		next := new(atomic.Int64)
		for _, write := range slots {
			wg.Go(func() { g.slot(ctx, i, next, write) })
		}
	}
	machine := watchMachine(g.start.Add(warmUp), int(w.Window/period))
	time.Sleep(time.Until(g.start.Add(warmUp + w.Window)))
	for w.failover() && time.Since(g.start) < maxFailover {
		if now := time.Since(g.start); g.longestGap(now-time.Second, now) < 500 {
			break // acknowledgements flow again
		}
		time.Sleep(100 * time.Millisecond)
	}
	end := time.Since(g.start)
	g.stopped.Store(true)
	defer time.AfterFunc(drain, func() {
		for _, cancel := range cancels {
			cancel()
		}
	}).Stop()
	wg.Wait()

	r := g.res
	r.timeline = machine
	for i, count := range g.inWindow {
		r.PerSec += float64(count) / w.Window.Seconds()
		if i < len(machine.BusyCores) {
			r.Thousands = append(r.Thousands, count/period.Milliseconds())
		}
	}
	r.MaxGapMs = g.longestGap(warmUp, end)
	r.EventGapMs = g.longestGap(eventAt, min(end, eventAt+time.Second/2))
	if w.Rate > 0 {
		r.Unsent = g.planned() - r.Acked - r.InDoubt
	}
	before, after, during, all := g.latencies[0], g.latencies[1], g.latencies[2], slices.Concat(g.latencies[:2]...)
	for _, l := range [][]time.Duration{before, after, during, all} {
		slices.Sort(l)
	}
	r.P50, r.P99, r.P999 = quantileMs(all, .5), quantileMs(all, .99), quantileMs(all, .999)
	r.P99Before, r.P99After, r.P99During = quantileMs(before, .99), quantileMs(after, .99), quantileMs(during, .99)
	return r
}

// planned is the number of writes in an open loop's schedule.
func (g *generator) planned() int64 {
	return int64(float64(g.Rate) * (warmUp + g.Window).Seconds())
}

// slot sends writes one at a time. In an open loop write number id is due at
// id/Rate and its latency counts from then, however late it is sent.
func (g *generator) slot(ctx context.Context, conn int, next *atomic.Int64, write writer) {
	var acked, inDoubt int64
	inWindow := make([]int64, len(g.inWindow))
	var latencies [3][]time.Duration
	payload := make([]byte, g.Payload)
	crand.Read(payload)
	time.Sleep(time.Until(g.start))
	for ctx.Err() == nil {
		id := (next.Add(1)-1)*int64(g.Conns) + int64(conn)
		due := time.Since(g.start)
		if g.Rate > 0 {
			if id >= g.planned() {
				break
			}
			due = time.Duration(id * int64(time.Second) / int64(g.Rate))
			time.Sleep(time.Until(g.start.Add(due)))
		} else if g.stopped.Load() {
			break
		}
		during := eventRunning.Load()
		if !g.deliver(ctx, write, uint64(id), payload) {
			inDoubt++
			break
		}
		now := time.Since(g.start)
		acked++
		if mark := &g.ackedAt[now.Milliseconds()]; !mark.Load() {
			mark.Store(true)
		}
		if now >= warmUp && now < warmUp+g.Window {
			inWindow[(now-warmUp)/period]++
		}
		if during {
			latencies[2] = append(latencies[2], now-due)
		}
		if due >= eventAt {
			latencies[1] = append(latencies[1], now-due)
		} else if due >= warmUp {
			latencies[0] = append(latencies[0], now-due)
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.res.Acked += acked
	g.res.InDoubt += inDoubt
	for i, count := range inWindow {
		g.inWindow[i] += count
	}
	for i := range latencies {
		g.latencies[i] = append(g.latencies[i], latencies[i]...)
	}
}

// deliver retries one write until it is acknowledged or ctx ends.
func (g *generator) deliver(ctx context.Context, write writer, id uint64, payload []byte) bool {
	for {
		attempt, cancel := ctx, func() {}
		if g.failover() && !g.ClientRetries { // jittered, so that some client always probes
			attempt, cancel = context.WithTimeout(ctx, 250*time.Millisecond+rand.N(500*time.Millisecond))
		}
		err := write(attempt, id, payload)
		cancel()
		if err == nil || ctx.Err() != nil {
			return err == nil
		}
		g.mu.Lock()
		g.res.Errors++
		if g.res.Errors == 1 {
			g.res.FirstError = err.Error()
		}
		g.mu.Unlock()
		time.Sleep(50*time.Millisecond + rand.N(100*time.Millisecond))
	}
}

// longestGap returns the longest run of milliseconds with no acknowledgement.
func (g *generator) longestGap(from, to time.Duration) (longest int) {
	gap := 0
	for ms := from.Milliseconds(); ms < to.Milliseconds(); ms++ {
		gap++
		if g.ackedAt[ms].Load() {
			gap = 0
		}
		longest = max(longest, gap)
	}
	return longest
}

func quantileMs(sorted []time.Duration, q float64) float64 {
	if len(sorted) == 0 {
		return 0
	}
	return float64(sorted[int(q*float64(len(sorted)-1))].Microseconds()) / 1000
}
