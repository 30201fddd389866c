package grant

import (
	"math"
	"slices"
	"testing"
	"time"
)

const (
	ms   = time.Millisecond
	step = 100 * time.Microsecond
)

// A model is edges in front of a pipeline that passes so many bytes a second, and then adds a delay.
type model struct {
	Controller
	now      time.Duration
	rate     float64
	delay    time.Duration
	busy     time.Duration // until when
	edges    []*modelEdge
	events   map[time.Duration][]func()
	trips    []time.Duration
	batchMax int
}

type modelEdge struct {
	*Share
	offered           float64 // bytes a second
	distance          time.Duration
	link              float64       // bytes a second, if it is thin
	linkBusy          time.Duration // until when
	runsEvery         time.Duration // if it is starved of processor time
	easyAt            time.Duration // when it last sent a batch with nothing waiting
	grant, unanswered int
	queue             float64
	carried           int
}

func newModel(rate float64, delay time.Duration, offered ...float64) *model {
	m := &model{Controller: Controller{Most: 64 << 20}, rate: rate, delay: delay, events: map[time.Duration][]func(){}, batchMax: int(rate / 4000)}
	for _, o := range offered {
		m.edges = append(m.edges, &modelEdge{Share: m.Add(), offered: o, distance: ms / 2, grant: 256 << 10})
	}
	return m
}

func (m *model) at(when time.Duration, do func()) {
	when = max(when.Round(step), m.now+step)
	m.events[when] = append(m.events[when], do)
}

func (m *model) send(e *modelEdge, bytes int) {
	e.queue, e.unanswered = e.queue-float64(bytes), e.unanswered+bytes
	var waited time.Duration
	if e.queue > float64(e.grant-e.unanswered) {
		waited = max(m.now-e.easyAt, ms)
	} else {
		e.easyAt = m.now
	}
	e.linkBusy = max(e.linkBusy, m.now)
	if e.link > 0 {
		e.linkBusy += time.Duration(float64(bytes) / e.link * 1e9)
	}
	m.at(e.linkBusy+e.distance, func() {
		arrived, batch := m.now, e.Enter(m.now, bytes, waited)
		m.busy = max(m.busy, m.now) + time.Duration(float64(bytes)/m.rate*1e9)
		m.at(m.busy+m.delay, func() {
			batch.Leave(m.now)
			m.Passed(m.now, m.now-arrived)
			m.trips = append(m.trips, m.now-arrived)
			grant := m.Bytes(e.Share)
			m.at(m.now+e.distance, func() {
				e.unanswered, e.carried = e.unanswered-bytes, e.carried+bytes
				if grant > 0 {
					e.grant = grant
				}
			})
		})
	})
}

func (m *model) advance(d time.Duration) {
	for end := m.now + d; m.now < end; {
		m.now += step
		for _, do := range m.events[m.now] {
			do()
		}
		delete(m.events, m.now)
		for _, e := range m.edges {
			e.queue += e.offered * step.Seconds()
			for m.now%max(ms, e.runsEvery) == 0 && e.queue >= 1 && e.unanswered < e.grant {
				m.send(e, min(int(e.queue), m.batchMax, e.grant-e.unanswered+300))
			}
		}
	}
}

// run returns the share of the pipeline's rate that was carried, and the p99 of the trips.
func (m *model) run(d time.Duration) (used float64, p99 time.Duration) {
	m.trips = nil
	for _, e := range m.edges {
		e.carried = 0
	}
	m.advance(d)
	for _, e := range m.edges {
		used += float64(e.carried) / m.rate / d.Seconds()
	}
	slices.Sort(m.trips)
	return used, m.trips[len(m.trips)*99/100]
}

func (m *model) offer(each float64) {
	for _, e := range m.edges {
		e.offered = each
	}
}

func (m *model) expectFullAndShort(t *testing.T, d time.Duration) {
	t.Helper()
	used, p99 := m.run(d)
	if limit := m.delay*3/2 + 3*Slack; used < 0.95 || p99 > limit {
		t.Errorf("%.0f%% of %.0f MB/s were carried, in trips of %v where an empty pipeline takes %v", 100*used, m.rate/1e6, p99, m.delay)
	}
}

func TestLeastGrantDoesNotFloodASmallPipeline(t *testing.T) {
	m := newModel(10_000, 10*ms, 50_000)
	m.Pipeline, m.batchMax, m.edges[0].grant = 1024, 256, 1024
	m.advance(10 * time.Second)
	if used, p99 := m.run(10 * time.Second); used < 0.9 || p99 > 300*ms {
		t.Errorf("%.0f%% was carried, in trips of %v", 100*used, p99)
	}
}

func TestAnyPipelineIsKeptFullAndShort(t *testing.T) {
	for _, rate := range []float64{5e6, 100e6, 400e6} {
		for _, delay := range []time.Duration{ms, 8 * ms, 50 * ms} {
			for _, edges := range []int{2, 25} {
				m := newModel(rate, delay, make([]float64, edges)...)
				m.offer(rate / 3 / float64(edges))
				m.run(2 * time.Second)
				m.offer(rate)
				m.run(500*ms + 40*delay)
				m.expectFullAndShort(t, 10*time.Second)
			}
		}
	}
}

func TestGrantsFollowAChangeOfThePipelineWithinTwoSeconds(t *testing.T) {
	m := newModel(100e6, 2*ms, 100e6, 100e6, 100e6)
	m.run(time.Second)
	for _, next := range []struct {
		rate  float64
		delay time.Duration
	}{{10e6, 2 * ms}, {100e6, 2 * ms}, {100e6, 40 * ms}} {
		m.rate, m.delay, m.batchMax = next.rate, next.delay, int(next.rate/4000)
		m.run(2 * time.Second)
		m.expectFullAndShort(t, 3*time.Second)
	}
	m.delay = 2 * ms
	m.run(5 * time.Second) // a long queue hides that it is needless, until the pipeline is next measured
	m.expectFullAndShort(t, 3*time.Second)
}

func TestAnEdgeWithinItsShareIsNotHeldBackAndTheOthersGetEqualShares(t *testing.T) {
	m := newModel(100e6, 3*ms, 10e6, 200e6, 0)
	m.run(time.Second)
	m.edges[2].offered = 200e6
	m.run(500 * ms)
	m.expectFullAndShort(t, time.Second)
	modest, early, late := m.edges[0], float64(m.edges[1].carried), float64(m.edges[2].carried)
	if modest.queue > 20e3 || math.Abs(early-late) > early/10 {
		t.Errorf("%.0f bytes wait at the modest edge, and the others carried %.0f and %.0f", modest.queue, early, late)
	}
}

func TestAFarEdgeNearlyFillsThePipeline(t *testing.T) {
	m := newModel(20e6, 2*ms, 40e6)
	m.edges[0].distance = 40 * ms
	m.run(3 * time.Second)
	if used, _ := m.run(5 * time.Second); used < 0.8 {
		t.Errorf("%.0f%% were carried", 100*used)
	}
}

// Between sites 10 ms apart, an entry that finds the disks idle takes 11 ms. Any other first
// waits for syncs that are under way, however few bytes those have.
func TestSyncsUnderWayAreNotTakenForAQueueBetweenSites(t *testing.T) {
	m := newModel(100e6, 0, slices.Repeat([]float64{20e6}, 12)...)
	for i, e := range m.edges {
		e.distance, e.grant = time.Duration(1+4*(i%2))*ms, 8000
	}
	var vary func()
	vary = func() {
		if m.delay = 27 * ms; m.now-m.busy > 8*ms {
			m.delay = 11 * ms
		}
		m.at(m.now+step, vary)
	}
	vary()
	m.run(3 * time.Second)
	if used, _ := m.run(10 * time.Second); used < 0.9 {
		t.Errorf("%.0f%% were carried", 100*used)
	}
}

func TestANewPrimaryGoesOnFromTheOldOnesGrants(t *testing.T) {
	m := newModel(200e6, 3*ms, 300e6, 300e6)
	for _, e := range m.edges {
		e.grant, e.queue = 1500e3, 10e6
	}
	if used, _ := m.run(100 * ms); used < 0.9 {
		t.Errorf("%.0f%% were carried", 100*used)
	}
}

func TestWaitingCountsQueuesAtEdgesAndAPipelineThatStandsStill(t *testing.T) {
	var c Controller
	s, now := c.Add(), time.Hour
	for _, step := range []struct{ after, said, want time.Duration }{{0, 0, 0}, {10 * ms, 1 * ms, 2 * ms}, {100 * ms, 64 * ms, 102 * ms}, {10 * ms, 0, 0}} {
		now += step.after
		s.Enter(now, 100, step.said).Leave(now)
		if got := c.Waiting(now); got != step.want {
			t.Errorf("after a batch that said %v, the wait is %v, want %v", step.said, got, step.want)
		}
	}
	s.Enter(now, 100, 0)
	if got := c.Waiting(now + time.Second); got < 900*ms {
		t.Errorf("after a second without an answer, the wait is %v", got)
	}
}

func TestAnEdgeAtEaseKeepsRoomForABurstButNoMore(t *testing.T) {
	m := newModel(100e6, 2*ms, 200e6, 0)
	m.run(time.Second)
	m.edges[0].queue, m.edges[0].offered, m.edges[1].offered = 0, 5e6, 100
	m.run(3 * time.Second)
	used := 5e6 * m.wanted().Seconds()
	if grant := float64(m.edges[0].grant); grant < 2*used || grant > 5*used {
		t.Errorf("an edge that uses %.0f bytes has a grant of %.0f", used, grant)
	}
	if grant := m.edges[1].grant; grant < 8<<10 {
		t.Errorf("a quiet edge has a grant of %d", grant)
	}
}

func TestAGrantDoesNotOutgrowAThinLink(t *testing.T) {
	const thin = 1e6
	m := newModel(100e6, 2*ms, 10e6)
	m.edges[0].link, m.edges[0].grant = thin, 10e3
	m.run(5 * time.Second)
	if grant := m.edges[0].grant; grant > thin/2 {
		t.Errorf("a link of 1 MB/s has a grant of %d", grant)
	}
}

func TestAnEdgeThatSeldomRunsGetsAGrantForAllThatItHas(t *testing.T) {
	for _, every := range []time.Duration{100 * ms, 400 * ms, 900 * ms} {
		m := newModel(200e6, 3*ms, 0.2e6, 20e6, 20e6)
		m.advance(time.Second)
		starved := m.edges[0]
		starved.runsEvery = every
		m.advance(20 * every)
		if m.run(10 * every); starved.queue > starved.offered*every.Seconds() {
			t.Errorf("an edge that runs every %v has %.1f s of writes waiting, and a grant of %d", every, starved.queue/starved.offered, starved.grant)
		}
	}
}

func TestPaceKeepsThePrimarysPacketsLevelAsEdgesAreAdded(t *testing.T) {
	for _, edges := range []int{5, 10} {
		m := newModel(100e6, 2*ms, make([]float64, edges)...)
		if batches := float64(edges) / m.Pace(1).Seconds(); batches > 6000 {
			t.Errorf("%d edges may send %.0f batches a second", edges, batches)
		}
	}
	if pace := newModel(100e6, 2*ms, make([]float64, 500)...).Pace(1); pace > Slack/2 {
		t.Errorf("500 edges wait %v between batches", pace)
	}
}

func TestGroupsOnOneMachineTakeAsManyBatchesAsOne(t *testing.T) {
	m := newModel(100e6, 2*ms, make([]float64, 10)...)
	if alone, shared := m.Pace(1), m.Pace(4); shared != 4*alone {
		t.Errorf("one group has a pace of %v, and each of four %v", alone, shared)
	}
	if pace := m.Pace(64); pace != Slack {
		t.Errorf("each of 64 groups has a pace of %v", pace)
	}
}

func TestOneStallDoesNotUndoTheGrants(t *testing.T) {
	m := newModel(100e6, 2*ms, 100e6, 100e6, 100e6)
	m.run(time.Second)
	before := m.edges[0].grant
	m.busy += 500 * ms
	for range 100 {
		m.advance(10 * ms)
		if grant := m.edges[0].grant; grant < before/5 {
			t.Fatalf("the grant fell from %d to %d", before, grant)
		}
	}
}

func TestAQueueDoesNotHideThatThePipelineHasBecomeShorter(t *testing.T) {
	m := newModel(100e6, 40*ms, 100e6, 100e6, 100e6)
	m.run(5 * time.Second)
	for ; m.delay > 8*ms; m.delay -= ms {
		m.run(100 * ms)
	}
	m.run(5 * time.Second)
	m.expectFullAndShort(t, 10*time.Second)
	if longest := slices.Max(m.trips); longest > 3*m.wanted()/2 {
		t.Errorf("measuring made a trip take %v", longest)
	}
}

// A primary that carries little gives way, so a rate that fell with each change would lead to ever more of them.
func TestOnePrimaryAfterAnotherDoesNotWearTheGrantsDown(t *testing.T) {
	grants := slices.Repeat([]int{400e3}, 15)
	for term := range 6 {
		m := newModel(100e6, 30*ms, make([]float64, len(grants))...)
		for i, e := range m.edges {
			e.offered, e.distance, e.grant, e.queue = 20e6, time.Duration(1+4*min(i%3, 1))*ms, grants[i], 10e6
		}
		used, _ := m.run(250 * ms)
		t.Logf("primary %d carried %.0f%%", term, 100*used)
		if used < 0.6 {
			t.Error("that is too little")
		}
		for i, e := range m.edges {
			grants[i] = e.grant
		}
	}
}

func TestGroupsThatShareMachinesAskForCopiesSooner(t *testing.T) {
	for groups, want := range map[int]bool{0: false, 1: false, 4: true} {
		m := newModel(400e6, 2*ms, slices.Repeat([]float64{3e6}, 10)...)
		m.Groups = groups
		if m.advance(time.Second); m.Heavy() != want {
			t.Errorf("with %d groups, 30 MB/s is heavy: %v", groups, m.Heavy())
		}
	}
}

func TestPaceBytesFollowTheRate(t *testing.T) {
	m := newModel(400e6, 2*ms, slices.Repeat([]float64{25e6}, 10)...)
	m.advance(2 * time.Second)
	if got, want := float64(m.PaceBytes()), 250e6*m.Pace(1).Seconds(); got < 0.9*want || got > 1.1*want {
		t.Errorf("%.0f bytes arrive within a pace, want %.0f", got, want)
	}
}

// Busy machines and full interfaces lengthen every trip, however little is in the pipeline.
func TestGrantsFollowAPipelineThatHasBecomeALittleLonger(t *testing.T) {
	for delay := 8 * ms; delay <= 20*ms; delay += 2 * ms {
		m := newModel(100e6, 2*ms, 100e6, 100e6, 100e6)
		m.run(time.Second)
		m.delay = delay
		m.run(2 * time.Second)
		m.expectFullAndShort(t, 3*time.Second)
	}
}
