package health

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// A Shortage says that writes queue because the cluster carries less than it is offered.
type Shortage struct {
	Since time.Duration // how long ago it began
	Wait  time.Duration // how long writes wait now
	Of    string        // the resource at which most of the pipeline stands
}

// The values of [Shortage.Of].
const (
	OfProcessor = "processor" // the primary's
	OfDisk      = "disk"      // of the replicas that make the quorum
	OfNetwork   = "network"   // from the primary to the backups
	OfEdges     = "edges"     // or their links to the primary, whose own pipeline has no queue
	OfElections = "elections" // no primary lasts, as on links that are too slow for the replicas' own beats
)

// So many views within churnSpan are more than any one fault, or the trials of a shortage, bring about.
const (
	churnViews = 8
	churnSpan  = 15 * time.Second
)

// idleWait is how much longer than the quickest an entry takes, in a pipeline that has no queue.
const idleWait = 3 * time.Millisecond

// shortage is how many entries stand at each stage of the primary's pipeline.
type shortage struct {
	applying, syncing, travelling average
	wait                          average // inside the pipeline, in nanoseconds
}

// churn is when this replica entered its latest views, oldest first.
type churn struct {
	view    vsr.View
	entered []time.Duration
}

func (c *churn) note(view vsr.View, now time.Duration) {
	if view != c.view {
		c.view, c.entered = view, append(c.entered[max(0, len(c.entered)+1-churnViews):], now)
	}
}

func (s *shortage) profile(m *Monitor) {
	if !m.leading() {
		*s = shortage{}
		return
	}
	// A backup's beat shows what it has received and what it has synced at one moment.
	unsynced := make([]vsr.Op, 0, vsr.MaxReplicas)
	for i := range m.replicas {
		if p := &m.replicas[i]; p.Live && p.Member {
			unsynced = append(unsynced, p.Unsynced)
		}
	}
	slices.Sort(unsynced)
	syncing := unsynced[min(m.quorum(), len(unsynced))-1]
	o := &m.outlook
	uncommitted := o.Head - o.Commit
	s.wait.add(float64(max(0, o.Unanswered-o.Quickest)), m.elapsed, quickly)
	s.applying.add(float64(o.Commit-o.Applied), m.elapsed, quickly)
	s.syncing.add(float64(syncing), m.elapsed, quickly)
	s.travelling.add(float64(uncommitted)-float64(syncing), m.elapsed, quickly)
}

func (m *Monitor) shortOf() string {
	s := &m.shortage
	switch {
	case s.wait < average(idleWait) && !m.own.starved:
		return OfEdges
	case m.own.starved || s.applying > max(s.syncing, s.travelling):
		return OfProcessor
	case s.syncing > s.travelling:
		return OfDisk
	}
	return OfNetwork
}

// describeShortage returns nil until writes have queued for longer than a failover or a handover makes them,
// and until this primary has seen enough of its pipeline to say why.
func (m *Monitor) describeShortage() *Shortage {
	if views := m.churn.entered; len(views) == churnViews && m.now-views[0] < churnSpan && m.outlook.View%vsr.View(len(m.replicas)) == vsr.View(m.self) {
		// The replica whose view it is reports this, even while it only stands.
		return &Shortage{Since: m.now - views[0], Wait: m.own.wait, Of: OfElections}
	}
	h := &m.history
	began := h.calmAt + h.outages // time without a primary says nothing of capacity
	if !m.leading() || h.queuedAt-began < slowly || m.now-m.term.began < quickly {
		return nil
	}
	return &Shortage{Since: m.now - began, Wait: m.own.wait, Of: m.shortOf()}
}
