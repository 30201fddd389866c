package replicaserver

import (
	"context"
	"encoding/binary"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/base/steady"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/clock"
)

// watchClocksEvery is how often the node's times are copied.
const (
	watchClocksEvery = 50 * time.Millisecond
	// expiryRecheck bounds how long a connection outlives its certificate when the date is set ahead.
	expiryRecheck = time.Minute
)

// clocks are the node's times, for goroutines that must not wait for its lock. They are zero if not known.
type clocks struct {
	date    atomic.Int64                // when the server began
	count   atomic.Pointer[clock.Count] // when the machine's running time was 0
	machine steady.Machine
	status  atomic.Pointer[admin.Clock]
}

// running is not slewed. Peers keep the highest count, so what a slew added between two copies would add up.
func (c *clocks) running() time.Duration {
	running, _ := c.machine.Now()
	return running
}

// watchClocks keeps s.clocks current until ctx ends, and logs what is wrong with them.
func (s *server) watchClocks(ctx context.Context) {
	var last admin.Clock
	every(ctx, watchClocksEvery, func() {
		var status replica.DateStatus
		s.enter(func() {
			s.clocks.date.Store(s.node.Date().UnixNano() - int64(s.age.Elapsed()))
			var origin *clock.Count
			if count := s.node.Clock().Told(); count.Clock != 0 {
				count.Clock -= s.clocks.running() // read last, so that the count errs low, as it must
				origin = &count
			}
			s.clocks.count.Store(origin)
			status = s.node.DateStatus()
		})
		now := admin.Clock{OffMS: status.Off.Milliseconds(), StepMS: status.Step.Milliseconds(), StepAgeMS: status.Ago.Milliseconds(), SeamAheadMS: status.SeamAhead.Milliseconds()}
		s.clocks.status.Store(&now)
		if now.Wrong() && !last.Wrong() {
			s.warn("this machine's clock differs from the cluster's date", "ahead_by", status.Off.Round(time.Millisecond))
		}
		if now.StepMS != last.StepMS {
			s.log.Warn("most replicas' clocks were set, and the cluster's date has followed them", "ahead_by", status.Step.Round(time.Millisecond))
		}
		if now.SeamAheadMS != 0 && last.SeamAheadMS == 0 {
			s.log.Warn("the group cannot start", "reason", now.DescribeSeam())
		}
		last = now
	})
}

func (s *server) date() time.Time {
	origin := s.clocks.date.Load()
	if origin == 0 {
		return time.Now()
	}
	return time.Unix(0, origin).Add(s.age.Elapsed())
}

// certificateTime is the date, so that this machine's own clock shuts nobody out and lets nobody in.
// But a date at which this replica's own certificate is not valid refuses the very peers whose
// clocks could correct it. The machine's clock then stands in.
func (s *server) certificateTime() time.Time {
	if date := s.date(); s.config.Credential.ValidAt(date) {
		return date
	}
	return time.Now()
}

// endWith calls end once certificateTime has passed a certificate's last moment, unless ctx ends first.
// It waits before it looks, so that a replica with a wrong clock can first hear those of its peers.
func (s *server) endWith(ctx context.Context, last time.Time, end func()) {
	for wait := pulseTimeout; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
		if wait = min(last.Sub(s.certificateTime()), expiryRecheck); wait <= 0 {
			end()
			return
		}
	}
}

// Date implements [admin.Backend].
func (b backend) Date() time.Time { return b.certificateTime() }

// pulseSize is the size of a pulse. Its times are in nanoseconds:
//
//	| wall clock 8 | the cluster's clock, or 0 8 | the sum of its jumps 8 |
const pulseSize = 24

func (s *server) pulse() []byte {
	var count clock.Count
	if origin := s.clocks.count.Load(); origin != nil {
		count = clock.Count{Clock: origin.Clock + s.clocks.running(), Skipped: origin.Skipped}
	}
	le := binary.LittleEndian
	pulse := le.AppendUint64(make([]byte, 0, pulseSize), uint64(time.Now().UnixNano()))
	return le.AppendUint64(le.AppendUint64(pulse, uint64(count.Clock)), uint64(count.Skipped))
}

func (s *server) hearPulse(peer int, pulse []byte) {
	c := wire.NewCursor(pulse)
	wall, count := time.Unix(0, int64(c.U64())), clock.Count{Clock: time.Duration(c.U64()), Skipped: time.Duration(c.U64())}
	s.enter(func() {
		s.node.Clock().HearWall(peer, wall)
		s.node.Clock().Hear(count)
	})
}

// hearClock takes an edge's Clock frame.
func (s *server) hearClock(frame wire.Frame) error {
	var m wire.Clock
	err := m.Decode(frame.Body())
	if err == nil {
		s.enter(func() { s.node.Clock().Hear(clock.CountOf(m)) })
	}
	return err
}
