package speedsim

import (
	"math"
	"time"

	"corvale.example/harrowgate/internal/gateway"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	samplesPerSecond = 10
	sampleEvery      = time.Second / samplesPerSecond
	// clusterTime is what a healthy cluster may add to a gateway's round trip.
	clusterTime = 20 * ms
	// never is the wait of a write that has failed.
	never = time.Duration(math.MaxInt64)
)

// A meter records what a run offers and carries, and the state of its machines.
type meter struct {
	w           *world
	groups      []*groupMeter
	samples     []sample
	changes     []Change
	takeovers   []float64
	lastPrimary int
	newest      vsr.Op  // that any replica has applied
	logged      float64 // bytes of entries up to there, since the last sample
}

// A sample describes the tenth of a second that it ends.
type sample struct {
	offered []work // by group
	carried work
	logged  float64
	// demand is the writes that the gateways would have sent, had each answer come in the usual time.
	demand   float64
	speeds   []speeds
	applied  []vsr.Op
	wiped    []bool // it has lost its disk, and has yet to start
	primary  int
	consumed []int // records so far, by consumer
	sent     []int64
}

// A groupMeter records one group's writes.
type groupMeter struct {
	w     *world
	group *scenario.Group
	// ready counts the unfinished writes that their gateways' windows have room for.
	ready            int
	offered, carried work              // since the last sample
	content          work              // of all that was acknowledged: only writes, and the bytes of their topics and payloads
	waits            [][]time.Duration // by the second in which the write fell due
}

func newMeter(w *world) *meter {
	m := &meter{w: w}
	for i := range w.scenario.Groups {
		m.groups = append(m.groups, &groupMeter{
			w: w, group: &w.scenario.Groups[i], waits: make([][]time.Duration, int(w.scenario.Duration)+1),
		})
	}
	w.at(bootTime+sampleEvery, m.sample)
	return m
}

func (m *meter) sample() {
	w := m.w
	if primary := w.primary(); primary != m.lastPrimary && len(m.samples) > 0 {
		m.takeovers = append(m.takeovers, (w.now - bootTime).Seconds())
	}
	m.lastPrimary = w.primary()
	s := sample{primary: m.lastPrimary, logged: m.logged}
	m.logged = 0
	for _, g := range m.groups {
		s.offered = append(s.offered, g.offered)
		s.carried.add(g.carried)
		s.demand += float64(g.ready) * sampleEvery.Seconds() / g.linkTime().Seconds()
		g.offered, g.carried = work{}, work{}
	}
	for _, r := range w.replicas {
		s.speeds, s.applied, s.sent = append(s.speeds, r.speeds()), append(s.applied, r.applied), append(s.sent, r.sentBytes)
		s.wiped = append(s.wiped, r.process.dead && r.store.head.Op == 0)
	}
	for _, c := range w.consumers {
		s.consumed = append(s.consumed, c.records)
	}
	m.samples = append(m.samples, s)
	w.after(sampleEvery, m.sample)
}

func (m *meter) noteApplied(e *vsr.Entry) {
	if e.Op > m.newest {
		m.newest, m.logged = e.Op, m.logged+float64(e.Size())
	}
}

func (m *meter) noteChange(what string) {
	m.changes = append(m.changes, Change{At: (m.w.now - bootTime).Seconds(), What: what})
}

// linkTime is about the longest that a write takes when nothing is lost and nothing queues.
func (g *groupMeter) linkTime() time.Duration {
	return scenario.Seconds(g.group.Link.RTT.Hi) + clusterTime
}

// offer counts writes that fall due together, as if each window of them took one request and one session.
func (g *groupMeter) offer(writes int) {
	n := float64(writes)
	visits := math.Ceil(n / float64(min(g.group.Depth, 16)))
	g.offered.add(writesWork(n, n*g.content.bytes/max(1, g.content.writes)))
	g.offered.add(requestWork.times(visits))
	g.offered.add(sessionWork.times(visits))
}

// finish counts a write's outcome. The first of an answer stands for its request.
func (g *groupMeter) finish(due time.Duration, f *gateway.Finished, firstOfAnswer bool) {
	if f.Status != gateway.Acknowledged && f.Status != gateway.ReplyLost {
		g.addWait(due, never)
		return
	}
	g.addWait(due, g.w.now-due)
	size := float64(len(f.Topic) + len(f.Payload))
	g.content.add(work{writes: 1, bytes: size})
	g.carried.add(writesWork(1, size))
	if firstOfAnswer {
		g.carried.add(requestWork)
	}
	if f.Request == 1 {
		g.carried.add(sessionWork)
	}
}

func (g *groupMeter) addWait(due, wait time.Duration) {
	second := (due - bootTime) / time.Second
	g.waits[second] = append(g.waits[second], wait)
}

// countUnfinished gives each write that is still waiting the wait that it has had so far.
func (m *meter) countUnfinished() {
	for _, d := range m.w.gateways {
		for d.unfinished.len() > 0 {
			due := d.unfinished.pop()
			d.meter.addWait(due, m.w.now-due)
		}
	}
}
