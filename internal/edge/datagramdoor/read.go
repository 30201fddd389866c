package datagramdoor

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/edge/hub"
)

// overworked is how long the only reader may have input waiting. A team then takes over.
const overworked = time.Millisecond

// read takes the datagrams of all sockets until ctx ends. Under light load one reader serves them by itself, which takes the fewest wake-ups.
func (d *Door) read(ctx context.Context) {
	defer context.AfterFunc(ctx, func() { _ = d.stop.Close() })()
	alone := d.newReader(d.sockets, func(in *intake) *intake { d.serve(in); return in })
	team := sync.OnceValue(d.newTeam)
	for ctx.Err() == nil {
		release := alone.waitQuietly(ctx)
		for alone.behind = 0; ctx.Err() == nil; {
			if alone.turn(-1) >= overworked && runtime.GOMAXPROCS(0) > 1 {
				break
			}
		}
		release()
		for size := len(d.sockets); size > 0 && ctx.Err() == nil; {
			size = team().work(ctx, size)
		}
	}
}

// A reader reads and opens the datagrams of some sockets.
type reader struct {
	door    *Door
	sockets []*socket
	polled  []unix.PollFd // those, and then Door.stopped
	in      *intake
	pass    func(opened *intake) (empty *intake)
	waiter  waiter

	lag       hub.Lag
	pace      pace
	expecting bool          // datagrams, so it need not wait for any
	behind    time.Duration // it has worked for so long since it last emptied its sockets
	worked    time.Duration
}

func (d *Door) newReader(sockets []*socket, pass func(*intake) *intake) *reader {
	r := &reader{door: d, sockets: sockets, in: &intake{batch: newBatch()}, pass: pass, waiter: blocking{}, lag: hub.Lag{Hub: d.hub}, pace: pace{began: time.Now()}}
	for _, s := range sockets {
		r.polled = append(r.polled, unix.PollFd{Fd: int32(s.FD()), Events: unix.POLLIN})
	}
	r.polled = append(r.polled, unix.PollFd{Fd: int32(d.stopped.Fd()), Events: unix.POLLIN})
	return r
}

// waitQuietly has the reader wait in Go's poller until release is called. Meanwhile the kernel notes each arrival for it.
func (r *reader) waitQuietly(ctx context.Context) (release func()) {
	quiet, free, err := newQuietWaiter(ctx, r.sockets)
	if err != nil {
		r.door.hub.Sparse.Warn("waiting for datagrams will cost more processor time", "error", err)
		return func() {}
	}
	r.waiter = quiet
	return func() { r.waiter = blocking{}; free() }
}

// turn waits for input for so many milliseconds, or without limit if that is negative. It takes about
// a batch from each socket, and rests if that was all. It returns for how long input has been left waiting.
func (r *reader) turn(timeout int) (behind time.Duration) {
	if !r.expecting && !r.waiter.await(r.polled, timeout) {
		return 0
	}
	began, total, drained := time.Now(), 0, true
	for i, s := range r.sockets {
		if r.expecting || r.polled[i].Revents != 0 {
			total += r.door.fill(r.in, s)
		}
		if r.in.count == batchSize && len(r.sockets) > 1 && total < gatheredAtMost { // it may have been full of other sockets' datagrams
			r.passOn()
			total += r.door.fill(r.in, s)
		}
		if r.in.count == batchSize {
			drained = false
			r.door.drops.inspect(s)
			r.passOn()
		}
	}
	r.passOn()
	r.lag.Turn(began, drained)
	gap, worked := r.pace.turn(began, total), time.Since(began)
	if r.worked, r.behind, r.expecting = r.worked+worked, r.behind+worked, true; !drained {
		return r.behind
	}
	rest := r.door.rest(gap, r.behind, len(r.sockets) == len(r.door.sockets))
	r.behind, r.expecting = 0, total > 0 && rest > 0
	if r.expecting {
		r.waiter.nap(rest)
		r.lag.Rested(began.Add(worked+rest), time.Now())
	} else if total == 1 {
		runtime.Gosched() // the link's writer runs here at once, rather than wait for a thread to wake
	}
	return 0
}

func (r *reader) passOn() {
	if r.in.count > 0 {
		r.door.open(r.in)
		r.in = r.pass(r.in)
	}
}
