package health

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/balance"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// MaxLag is the one meaning of "behind". A replica's lag is the age of the oldest committed
	// entry that it has yet to sync and apply, which is how long writes would wait if it were
	// needed now, beside the round trip to it. It is behind from when that passes MaxLag until it is under half of it.
	MaxLag = 250 * time.Millisecond

	// A process is starved when it spends starvedShare of its time in gaps of over lateTick between ticks.
	lateTick     = 40 * time.Millisecond
	starvedShare = 0.25

	// A replica trails when it is trailFactor times as far from the end of the log as the nearest.
	trailFactor = 2
	// ailingMemory is how long a replica that was behind, stalled or starved goes after the others.
	ailingMemory = 30 * time.Second
)

// A Verdict says whether a replica could take a failed one's place at once.
type Verdict struct {
	Lag time.Duration
	// Trouble is why it could not, and is empty if it is in step.
	Trouble string
	// Degraded says that it runs and has rejoined, but is behind. CatchUp is then how long
	// it needs at its present pace, or -1 if it is not gaining.
	Degraded bool
	CatchUp  time.Duration
	// NoRoom says that it is behind because its disk may hold no more.
	NoRoom bool
	// Full says that it is level with the others, but that writes would be refused for space if they needed it.
	Full bool
	// Starved says that it is kept from running for much of the time. It may still be in step.
	Starved bool
	// Ailed says that it has been starved, stalled or behind within ailingMemory, and so leads only after the others.
	Ailed bool

	behind bool
}

const (
	silent  = "it is silent"
	stalled = "its disk has stalled"
	lagging = "it lags"
	noRoom  = "its disk has no room"
)

func (v *Verdict) inStep() bool { return v.Trouble == "" }

func (v *Verdict) sound() bool { return v.inStep() && !v.Starved }

func (m *Monitor) starved(rest time.Duration) bool {
	late := 0.0
	if m.elapsed > rest+lateTick {
		late = 1
	}
	m.lateTicks.add(late, m.elapsed, quickly)
	return m.lateTicks > starvedShare
}

func (m *Monitor) judge() {
	for i := range m.replicas {
		p := &m.replicas[i]
		lag := max(0, m.milestones.age(p.Done, m.now)-p.Trip)
		v := Verdict{Lag: lag, Starved: p.Live && p.starved, behind: lag > MaxLag || p.behind && lag > MaxLag/2}
		p.trend.observe(m.now, lag, v.behind && p.Live)
		switch {
		case !p.Live:
			v.Trouble = silent
		case !p.Member:
			v.Trouble = "it has yet to rejoin"
		case p.Stalled:
			v.Trouble = stalled
		case v.behind && p.Roomless:
			v.Trouble, v.NoRoom = noRoom, true
		case v.behind:
			v.Trouble, v.Degraded, v.CatchUp = lagging, true, p.trend.catchUp(lag)
		case !p.Governed:
			v.Trouble = "it does not hear the primary"
		}
		if v.Starved || v.Degraded || v.NoRoom || v.Trouble == stalled {
			p.ailingTo = m.now + ailingMemory
		}
		v.Ailed = m.now < p.ailingTo
		if v.inStep() {
			p.trail.add(float64(m.outlook.Head-min(m.outlook.Head, p.Done)), m.elapsed, slowly)
		}
		p.Verdict = v
	}
	m.judgeTouch()
}

// judgeTouch discounts one of any two backups that cannot hear each other, since they
// could not elect a primary together.
func (m *Monitor) judgeTouch() {
	for {
		worst, most, other := -1, 0, 0
		for i := range m.replicas {
			count, last := m.outOfTouch(i)
			if count > most {
				worst, most, other = i, count, last
			}
		}
		if worst < 0 {
			return
		}
		m.replicas[worst].Trouble = fmt.Sprintf("it is out of touch with replica %d", other)
	}
}

// outOfTouch counts the peers in step that do not hear, or are not heard by, one that
// is in step too, and returns the last of them.
func (m *Monitor) outOfTouch(i int) (count, last int) {
	counts := func(i int) bool { return i != m.self && m.replicas[i].inStep() }
	hears := func(a, b int) bool { return m.replicas[a].Hears&(1<<b) != 0 }
	for j := range m.replicas {
		if j != i && counts(i) && counts(j) && (!hears(i, j) || !hears(j, i)) {
			count, last = count+1, j
		}
	}
	return count, last
}

// turn returns how many places after the primary a replica comes.
func (m *Monitor) turn(i int) int {
	n := len(m.replicas)
	return (i + n - int(m.outlook.View%vsr.View(n))) % n
}

// rank puts the replicas in the order in which they should lead.
func (m *Monitor) rank() {
	nearest := average(-1)
	for i := range m.replicas {
		if p := &m.replicas[i]; m.turn(i) != 0 && p.inStep() && (nearest < 0 || p.trail < nearest) {
			nearest = p.trail
		}
	}
	class := func(i int) int {
		switch p := &m.replicas[i]; {
		case m.turn(i) == 0 || !p.sound():
			return 3
		case m.now < p.ailingTo:
			return 2
		case p.trail > trailFactor*(nearest+1):
			return 1
		}
		if i == m.preferred && !m.tooSlow(i) {
			return -1
		}
		return 0
	}
	slices.SortFunc(m.order, func(a, b int) int {
		return cmp.Or(cmp.Compare(class(a), class(b)), cmp.Compare(m.worth(b), m.worth(a)), cmp.Compare(m.turn(a), m.turn(b)))
	})
}

func (m *Monitor) succession() (places uint64) {
	for place, i := range m.order {
		places |= uint64(place) << (4 * i)
	}
	return places
}

// Place implements [vsr.Health]. It is by the last primary's word, so that all agree on it.
func (m *Monitor) Place(i int) int { return int(m.ofPrimary.succession >> (4 * i) & 15) }

// InStep implements [vsr.Health].
func (m *Monitor) InStep(i int) bool { return m.replicas[i].inStep() }

// Sound implements [vsr.Health].
func (m *Monitor) Sound(i int) bool { return m.replicas[i].sound() }

// Lateness implements [vsr.Health].
func (m *Monitor) Lateness(op vsr.Op, excused time.Duration) float64 {
	return float64(m.milestones.age(op, m.now)-excused) / float64(MaxLag)
}

// soundAround counts the sound backups whose turn comes before a replica's, and those after it.
// Commits wait for the first, which hear from the primary itself.
func (m *Monitor) soundAround(i int) (before, after int) {
	for j := range m.replicas {
		switch {
		case j == i || m.turn(j) == 0 || !m.replicas[j].sound():
		case m.turn(j) < m.turn(i):
			before++
		default:
			after++
		}
	}
	return before, after
}

// Load implements [vsr.Health]. Edges are told it too.
func (m *Monitor) Load(i int) balance.Load {
	p := &m.replicas[i]
	switch {
	case m.turn(i) == 0:
		return balance.Primary
	case !p.sound() || i == m.self && m.outlook.Mending:
		return balance.Lagging
	case i != m.self && i == m.ofPrimary.straggler: // that changes too often for the edges to follow it
		return balance.Lagging
	}
	_, after := m.soundAround(i)
	return balance.Backup(after, p.readers)
}

// margin returns how many more replicas can fail before writes stall. It is negative if they are stalled.
func (m *Monitor) margin() int {
	margin := -m.quorum()
	for i := range m.replicas {
		if m.replicas[i].inStep() {
			margin++
		}
	}
	return margin
}

// FullBackupsDenyQuorum reports whether a primary lacks a quorum because of its backups' full
// disks. While a quorum has room, the cluster goes on past a full backup as it would past a dead one.
func (m *Monitor) FullBackupsDenyQuorum() bool {
	roomy, full := 1, 0
	for i := range m.replicas {
		switch p := &m.replicas[i]; {
		case i == m.self || !p.Live:
		case p.full:
			full++
		case p.Member:
			roomy++
		}
	}
	return full > 0 && roomy < m.quorum()
}

// ReleaseWouldMakeRoom reports whether a replica's disk is full of log.
func (m *Monitor) ReleaseWouldMakeRoom() bool {
	return slices.ContainsFunc(m.replicas, func(p replica) bool { return p.Live && p.crowded })
}

// Status is what a replica tells operators of its cluster's health. The primary sees best.
type Status struct {
	// Margin is how many more replicas can fail before writes stall.
	Margin   int
	Verdicts []Verdict
	// Shortage is set at a primary for which writes are queueing.
	Shortage *Shortage
	Handovers
	// Yielded is for how long its background work has waited for commits.
	Yielded time.Duration
	// LogRate is the bytes that it applies in a second, and WritesWait says that background work should make way for them.
	LogRate    int64
	WritesWait bool
}

// Handovers are those that a primary began unasked. The last was to Heir, for Cause.
type Handovers struct {
	GaveWay uint64
	Heir    int
	Cause   string
}

// Status returns the verdict of the last tick.
func (m *Monitor) Status() Status {
	s := Status{Margin: m.margin(), Shortage: m.describeShortage(), Handovers: m.handovers, Yielded: m.background.yielded}
	s.LogRate, s.WritesWait = int64(m.logRate), m.ofPrimary.wait > backgroundWait
	for i := range m.replicas {
		v := m.replicas[i].Verdict
		// It still serves for commits and elections. Where the primary is full too, no failure makes that worse.
		if primary := m.outlook.Primary; v.inStep() && m.replicas[i].full && primary >= 0 && !m.replicas[primary].full {
			v.Trouble, v.Full = noRoom, true
			s.Margin--
		}
		s.Verdicts = append(s.Verdicts, v)
	}
	return s
}
