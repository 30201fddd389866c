package datagramdoor

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/edge/datagrams"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// A busy reader rests until about gatherCount datagrams should have come, since waking
	// it costs more than several of them do, and so does each batch, here and at the replicas.
	// It rests for at most gatherPerGateway for each gateway that the edge knows, since a few
	// would only be waiting for it, and for at most maxGather and the uplink's leeway.
	gatherCount      = 48
	gatherPerGateway = 500 * time.Nanosecond
	maxGather        = time.Millisecond
	minRest          = 30 * time.Microsecond
	// stopCheck is how often an idle reader looks whether the edge is stopping.
	stopCheck = 100 * time.Millisecond
	// readBackoff is the pause after a read itself fails.
	readBackoff = 20 * time.Millisecond
)

// An intake is the datagrams of one turn at the core.
type intake struct {
	*batch
	count    int
	sockets  [batchSize]*socket // that each came from
	arrivals [batchSize]datagrams.Arrival
	sorted   [wire.MaxGroups][]*datagrams.Arrival // by group
}

// read takes the datagrams of all sockets until ctx ends. Under light load it
// serves them too, and otherwise it shares them with goroutines that last one turn.
func (d *Door) read(ctx context.Context) {
	var helpers sync.WaitGroup
	defer helpers.Wait()
	spare := make(chan *intake, runtime.GOMAXPROCS(0))
	for range cap(spare) {
		spare <- nil // made when first needed
	}
	polled := make([]unix.PollFd, len(d.sockets))
	for i, s := range d.sockets {
		polled[i] = unix.PollFd{Fd: int32(s.FD()), Events: unix.POLLIN}
	}
	in := &intake{batch: newBatch()}
	share := func() {
		select {
		case next := <-spare:
			full := in
			helpers.Go(func() { d.serve(full); spare <- full })
			in = next
			if in == nil {
				in = &intake{batch: newBatch()}
			}
		default:
			d.serve(in)
		}
	}
	lag := hub.Lag{Hub: d.hub}
	for pace, expecting := (pace{began: time.Now()}), false; ctx.Err() == nil; {
		if !expecting && !awaitInput(polled) {
			continue
		}
		began, total, drained := time.Now(), 0, true
		for i, s := range d.sockets {
			if !expecting && polled[i].Revents == 0 {
				continue
			}
			total += d.fill(in, s)
			if in.count == batchSize {
				drained = false
				share()
			}
		}
		d.serve(in)
		lag.Turn(began, drained)
		gather := min(pace.turn(began, total), d.longestRest())
		rest := gather - time.Since(began)
		expecting = total > 0 && drained && rest >= minRest
		if expecting {
			nap(rest)
			lag.Rested(began.Add(gather), time.Now())
		} else if total == 1 {
			runtime.Gosched() // the link's writer runs here at once, rather than wait for a thread to wake
		}
	}
}

func awaitInput(sockets []unix.PollFd) bool {
	ready, _ := unix.Poll(sockets, int(stopCheck/time.Millisecond))
	return ready > 0
}

// nap prefers Go's timers, which cost less than a system call that blocks, but round up to a millisecond.
func nap(d time.Duration) {
	if d >= time.Millisecond/2 {
		time.Sleep(d)
		return
	}
	timeout := unix.NsecToTimeval(d.Nanoseconds())
	_, _ = unix.Select(0, nil, nil, nil, &timeout)
}

// longestRest goes by the gateways of all groups, and the leeway of the slowest.
func (d *Door) longestRest() time.Duration {
	var gateways, leeway int64
	for _, c := range d.counters {
		gateways, leeway = gateways+c.clients.Load(), max(leeway, c.leeway.Load())
	}
	return min(time.Duration(gateways)*gatherPerGateway, time.Duration(leeway))
}

// A pace is the recent rate of arrivals.
type pace struct {
	began        time.Time // the latest turn
	time, number float64   // sums that fade
}

// turn takes a turn's count, and returns how long after its start the next should begin.
// That is 0 unless a few more datagrams are to be expected within maxGather.
func (p *pace) turn(began time.Time, count int) time.Duration {
	const fading = 7.0 / 8
	p.time, p.number, p.began = p.time*fading+float64(began.Sub(p.began)), p.number*fading+float64(count), began
	if gather := p.time / p.number * float64(gatherCount); gather < gatherCount/4*float64(maxGather) {
		return min(time.Duration(gather), maxGather)
	}
	return 0
}

// fill adds what waits at a socket, as far as there is room, and returns how many that was.
func (d *Door) fill(in *intake, s *socket) int {
	count, err := s.receive(in.batch, in.count)
	if err != nil {
		if !errors.Is(err, unix.EAGAIN) {
			d.hub.Sparse.Warn("cannot read a datagram", "error", err)
			time.Sleep(readBackoff)
		}
		return 0
	}
	for range count {
		in.sockets[in.count] = s
		in.count++
	}
	return count
}

// serve hands an intake to the cores, and empties it.
func (d *Door) serve(in *intake) {
	if in.count == 0 {
		return
	}
	ring, unix := d.ring.Load(), d.unix()
	for i := range in.count {
		datagram, route := in.sockets[i].arrival(in.batch, i)
		a := &in.arrivals[i]
		a.Open(ring, unix, route, datagram)
		a.LookUp(d.commands.board)
		group := a.Group(len(d.counters))
		in.sorted[group] = append(in.sorted[group], a)
	}
	for group, c := range d.counters {
		if len(in.sorted[group]) > 0 {
			c.serve(in.sorted[group])
			in.sorted[group] = in.sorted[group][:0]
		}
	}
	in.count = 0
}

func (c *counter) serve(arrivals []*datagrams.Arrival) {
	if reads := c.receive(arrivals); len(reads) > 0 {
		c.door.commands.start(reads)
	}
}

func (c *counter) receive(arrivals []*datagrams.Arrival) []datagrams.Read {
	now := c.hub.Lock()
	defer c.hub.Unlock()
	unix := c.unix() // read under the lock, it never seems to have been set back
	if unix == 0 && c.hub.Core.Group().Several() {
		return nil // this edge has never heard the group, so the gateways should try another
	}
	c.clients.Store(int64(c.hub.Core.Connections()))
	c.leeway.Store(int64(c.hub.Core.Uplink.Leeway()))
	c.desk.Prefetch(arrivals)
	for _, a := range arrivals {
		c.desk.Receive(now, unix, a)
	}
	return c.desk.TakeReads()
}
