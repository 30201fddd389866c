package datagramdoor

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/base/steady"
	"corvale.example/harrowgate/internal/edge/hub"
)

// Under light load one reader serves all the sockets by itself, which takes the fewest wake-ups. When it has
// had input waiting for overworked, each socket gets a reader of its own, for one shift after another.
//
// Those readers never wait for a core's lock: passing a lock to a thread that sleeps takes about as long as
// a batch holds it. They queue what they have opened for one goroutine, which takes several intakes at a time.
// A gateway's datagrams come to one socket, so they reach the core in the order of their arrival.
const (
	overworked = time.Millisecond
	shift      = 250 * time.Millisecond
	// The shifts end when all readers together have worked for less than lightShift of one.
	lightShift = shift / 4
	// Readers that wait in system calls would hold up a lone processor. So once there is only one, the shift ends after notice.
	notice           = 5 * time.Millisecond
	intakesPerSocket = 4
	intakesPerLock   = 8
)

// read takes the datagrams of all sockets until ctx ends.
func (d *Door) read(ctx context.Context) {
	defer context.AfterFunc(ctx, func() { _ = d.stop.Close() })()
	alone := d.newReader(d.sockets, func(in *intake) *intake { d.serve(in); return in })
	if waiter, release, err := newQuietWaiter(ctx, d.sockets); err != nil {
		d.hub.Log.Warn("waiting for datagrams will cost more processor time", "error", err)
	} else {
		defer release()
		alone.waiter = waiter
	}
	var team *team
	for ctx.Err() == nil {
		if behind := alone.turn(-1); behind < overworked || runtime.GOMAXPROCS(0) == 1 {
			continue
		}
		if team == nil {
			team = d.newTeam()
		}
		for worked := shift; worked >= lightShift && runtime.GOMAXPROCS(0) > 1 && ctx.Err() == nil; {
			worked = team.work(ctx)
		}
		alone.behind = 0
	}
}

// A team is a reader for each socket.
type team struct {
	door          *Door
	readers       []*reader
	opened, spare chan *intake
}

func (d *Door) newTeam() *team {
	count := intakesPerSocket * len(d.sockets)
	t := &team{door: d, opened: make(chan *intake, count), spare: make(chan *intake, count)}
	for i := range d.sockets {
		t.readers = append(t.readers, d.newReader(d.sockets[i:i+1], func(in *intake) *intake { t.opened <- in; return <-t.spare }))
	}
	for range count - len(t.readers) {
		t.spare <- &intake{batch: newBatch()}
	}
	return t
}

// work does one shift, and returns for how long the readers have worked in all.
func (t *team) work(ctx context.Context) time.Duration {
	var running sync.WaitGroup
	var worked, end atomic.Int64
	end.Store(int64(shift))
	watch := steady.NewStopwatch()
	left := func() time.Duration { return time.Duration(end.Load()) - watch.Elapsed() }
	for _, r := range t.readers {
		running.Go(func() {
			for r.worked = 0; ctx.Err() == nil && left() >= time.Millisecond; {
				r.turn(int(min(max(left(), 0), notice).Milliseconds()))
				if left() > notice && runtime.GOMAXPROCS(0) == 1 {
					end.CompareAndSwap(int64(shift), int64(watch.Elapsed()+notice))
				}
			}
			worked.Add(int64(r.worked))
			t.opened <- nil
		})
	}
	intakes := make([]*intake, 0, intakesPerLock)
	for working := len(t.readers); working > 0; {
		if in := <-t.opened; in != nil {
			intakes = append(intakes, in)
		} else {
			working--
		}
		if len(intakes) == cap(intakes) || len(t.opened) == 0 {
			t.door.serve(intakes...)
			for _, in := range intakes {
				t.spare <- in
			}
			intakes = intakes[:0]
		}
	}
	running.Wait()
	return time.Duration(worked.Load())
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
