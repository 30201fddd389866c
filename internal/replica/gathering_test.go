package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge/uplink"
	"corvale.example/harrowgate/internal/lab/eventqueue"
	"corvale.example/harrowgate/internal/proto/wire"
)

const flowStep = 50 * time.Microsecond

// flows are real uplinks with meters behind them, at different distances from a primary whose commits take no time.
type flows struct {
	*cluster
	edges  []*flow
	events eventqueue.Queue[func()]
	random *rand.Rand
	meters int
}

// A flow is one of those edges. It implements uplink.Clients.
type flow struct {
	*uplink.Uplink
	link     *Edge
	distance time.Duration // one way
	rate     float64       // writes a second
	frozen   bool
	doorDue  time.Duration
	unread   []time.Duration // when each write came that waits for the door
	waits    []time.Duration // of the answered ones, beyond the round trip
}

func (*flow) Expect([]any)                            {}
func (*flow) BatchAnswered(time.Duration)             {}
func (*flow) PrimaryHeard(time.Duration, *wire.State) {}
func (*flow) Revoked(time.Duration, wire.Revocation)  {}
func (f *flow) Answered(now time.Duration, came any, _ []byte, _ wire.Message, _ bool) {
	f.waits = append(f.waits, now-came.(time.Duration)-2*f.distance)
}

func newFlows(t *testing.T, rates ...float64) *flows {
	s := &flows{cluster: newCluster(t, func(c *Config) { c.DiskBudget = 1 << 30 }), random: rand.New(rand.NewPCG(1, 2))}
	n := s.primary()
	for i, rate := range rates {
		f := &flow{distance: time.Duration(i) * 14 * flowStep, rate: rate, doorDue: s.now + time.Duration(i)*37*flowStep}
		f.Uplink = uplink.New(uplink.Config{Replicas: len(s.nodes), MaxBatchBytes: 1 << 20}, f)
		f.link, _ = n.Connect(wire.LatestFormat, func(frame []byte) {
			s.events.Push(s.now+f.distance, func() { s.must(f.Frame(s.now, n.config.Index, frame)) })
		})
		s.edges = append(s.edges, f)
	}
	s.run(200 * time.Millisecond)
	return s
}

func (s *flows) must(err error) {
	if err != nil {
		s.t.Fatal(err)
	}
}

// run forgets the earlier waits, and returns how many entries were logged.
func (s *flows) run(length time.Duration) uint64 {
	n := s.primary()
	for _, f := range s.edges {
		f.waits = nil
	}
	before := n.counts.Entries
	for end := s.now + length; s.now < end; s.now += flowStep {
		for _, f := range s.edges {
			s.step(n, f)
		}
		for s.events.Due(s.now) {
			_, event := s.events.Pop()
			event()
			s.drain()
		}
		if s.now%TickInterval == 0 {
			for _, n := range s.nodes {
				n.Tick()
			}
			s.drain()
		}
	}
	return n.counts.Entries - before
}

// step plays an edge's datagram door and its link.
func (s *flows) step(n *Node, f *flow) {
	if s.random.Float64() < f.rate*flowStep.Seconds() {
		f.unread = append(f.unread, s.now)
	}
	if f.frozen {
		return
	}
	if s.now >= f.doorDue {
		for _, came := range f.unread {
			s.meters++
			command := submitOf(fmt.Sprint("meter-", s.meters), 1, 10, "t")
			f.Add(s.now, uplink.WriteClass, &command, came)
		}
		f.unread, f.doorDue = nil, s.now+f.Gathered(s.now)
	}
	if f.Rest(s.now, n.config.Index) > 0 {
		return
	}
	for frames := f.AppendOutbound(s.now, nil, n.config.Index); len(frames) > 0; {
		frame, rest, err := wire.Split(frames, wire.MaxFrame)
		s.must(err)
		s.events.Push(s.now+f.distance, func() { s.must(n.Frame(f.link, frame)) })
		frames = rest
	}
}

func (f *flow) expectWaits(t *testing.T, median, longest time.Duration) {
	t.Helper()
	if len(f.waits) == 0 {
		t.Fatalf("at a distance of %v no write was answered", f.distance)
	}
	slices.Sort(f.waits)
	if m, l := f.waits[len(f.waits)/2], f.waits[len(f.waits)-1]; m > median || l > longest {
		t.Errorf("at a distance of %v writes waited %v at the median, and at most %v; want %v and %v", f.distance, m, l, median, longest)
	}
}

func TestBusyEdgesComeTogetherAndTheirWritesWaitOnce(t *testing.T) {
	s := newFlows(t, 4000, 9000, 5000, 15000, 6000)
	batches := s.edges[1].Stats().Batches
	entries := s.run(time.Second)
	if batches = s.edges[1].Stats().Batches - batches; entries > 160 || batches > 160 {
		t.Errorf("in a second there were %d entries, and %d batches from one edge", entries, batches)
	}
	for _, f := range s.edges {
		f.expectWaits(t, 3800*time.Microsecond, wire.MaxPatience)
	}
}

func TestAnEdgeWithFewWritesIsNotAwaited(t *testing.T) {
	s := newFlows(t, 9000, 300, 9000)
	s.run(time.Second)
	s.edges[0].expectWaits(t, 3800*time.Microsecond, wire.MaxPatience)
	s.edges[1].expectWaits(t, 6*time.Millisecond, 2*wire.MaxPatience)
}

func TestAnEdgeThatFreezesHoldsUpOthersOnce(t *testing.T) {
	s := newFlows(t, 9000, 9000, 9000)
	s.edges[1].frozen = true
	s.run(50 * time.Millisecond)
	s.edges[0].expectWaits(t, wire.MaxPatience, turnPatience+TickInterval+time.Millisecond)
	s.run(100 * time.Millisecond)
	s.edges[0].expectWaits(t, 3800*time.Microsecond, wire.MaxPatience)

	s.edges[1].frozen = false
	s.run(200 * time.Millisecond)
	s.run(200 * time.Millisecond)
	for _, f := range s.edges {
		f.expectWaits(t, 3800*time.Microsecond, wire.MaxPatience)
	}
}

func TestAWriterInAHurryWaitsForNoTurn(t *testing.T) {
	s := newFlows(t, 9000, 9000)
	l := s.connect(s.primary())
	for request := range wire.RequestNum(20) {
		s.run(11 * flowStep)
		expect(t, "its write, with no time passing", l.write("fast", request+1, 10), wire.Applied)
	}
}
