package datagramdoor

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/base/steady"
)

// A team's readers share the sockets. They work in shifts, and each shift's work decides how many the next has.
//
// They never wait for a core's lock: passing a lock to a thread that sleeps takes about as long as
// a batch holds it. They queue what they have opened for one goroutine, which takes several intakes at a time.
// A gateway's datagrams come to one socket, so they reach the core in the order of their arrival.
const (
	shift = 250 * time.Millisecond
	// The shifts end when all readers together have worked for less than lightShift of one.
	lightShift = shift / 4
	// Otherwise there is a reader for each fairShare of work, since each costs its own wake-ups.
	fairShare = shift / 3
	// Once a reader of several sockets has had input waiting for swampedAfter, each socket gets its own.
	swampedAfter = 3 * overworked
	// A shift that must end early does so after notice.
	notice           = 5 * time.Millisecond
	intakesPerSocket = 4
	intakesPerLock   = 8
)

// A team is several readers.
type team struct {
	door          *Door
	opened, spare chan *intake
}

func (d *Door) newTeam() *team {
	count := intakesPerSocket * len(d.sockets)
	t := &team{door: d, opened: make(chan *intake, count), spare: make(chan *intake, count)}
	for range count - len(d.sockets) { // each reader brings one
		t.spare <- &intake{batch: newBatch()}
	}
	return t
}

// work does shifts with so many readers. It returns once another number would be better, which is 0 if the team is not needed.
func (t *team) work(ctx context.Context, size int) (next int) {
	sockets, readers := t.door.sockets, make([]*reader, size)
	for i := range readers {
		readers[i] = t.door.newReader(sockets[i*len(sockets)/size:(i+1)*len(sockets)/size], func(in *intake) *intake { t.opened <- in; return <-t.spare })
		defer readers[i].waitQuietly(ctx)()
	}
	for next = size; next == size && ctx.Err() == nil; {
		worked, swamped := t.shift(ctx, readers)
		next = teamSize(len(sockets), worked, swamped)
		if runtime.GOMAXPROCS(0) == 1 {
			return 0
		}
	}
	return next
}

// teamSize returns how many readers should follow a shift.
func teamSize(sockets int, worked time.Duration, swamped bool) int {
	switch {
	case swamped:
		return sockets
	case worked < lightShift:
		return 0
	}
	return min(max(int(worked/fairShare)+1, 2), sockets)
}

// shift returns for how long the readers have worked in all, and whether any was swamped.
func (t *team) shift(ctx context.Context, readers []*reader) (time.Duration, bool) {
	var running sync.WaitGroup
	var worked, end atomic.Int64
	var swamped atomic.Bool
	end.Store(int64(shift))
	watch := steady.NewStopwatch()
	left := func() time.Duration { return time.Duration(end.Load()) - watch.Elapsed() }
	for _, r := range readers {
		running.Go(func() {
			for r.worked = 0; ctx.Err() == nil && left() >= time.Millisecond; {
				behind := r.turn(int(min(max(left(), 0), notice).Milliseconds())) >= swampedAfter
				if behind {
					swamped.Store(true)
				}
				if left() > notice && (behind && len(r.sockets) > 1 || runtime.GOMAXPROCS(0) == 1) {
					end.CompareAndSwap(int64(shift), int64(watch.Elapsed()+notice))
				}
			}
			worked.Add(int64(r.worked))
			t.opened <- nil
		})
	}
	intakes := make([]*intake, 0, intakesPerLock)
	for working := len(readers); working > 0; {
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
	return time.Duration(worked.Load()), swamped.Load()
}
