// Package health gives one verdict on each replica, and acts on it. The verdict orders
// elections, relays and readers, and is what an operator sees. Replication is safe
// whatever it says.
//
//   - verdict.go: which replicas are in step, and in what order they should lead.
//   - disks.go: how much room the backups have.
//   - quorum.go: which replicas hold up commits, and by how much.
//   - link.go: whose link is full.
//   - showing.go: what each has carried as the primary.
//   - trial.go: when the primary gives way, and to whom.
//   - doubt.go: which backups would do no better.
//   - background.go: how much a replica may fetch or read while writes wait.
//   - shortage.go: what a cluster that is short of capacity is waiting for.
//
// Every replica runs the same rules on what the beats show it. The package does no I/O.
package health

import (
	"math"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// Local is what a replica's owner knows, and replication does not.
type Local struct {
	Linked  bool // an edge reaches it
	Edges   int  // how many do
	Lossy   bool // the path from one of them loses packets
	Full    bool // its disk is nearly full
	Cramped bool // for want of room on its own file system, which a peer may have
	Crowded bool // it is full, and releasing log would end that
	Disk    Disk
	Readers int // that it is serving from its disk
	// Waiting is how long writes have lately waited for this primary. It is 0 when they wait
	// for something that no faster primary would give them, such as room on the disk.
	Waiting time.Duration
	// EdgesHindered says that the edges at which writes wait are slow to reach the backups too.
	EdgesHindered bool
}

// A Monitor follows the health of a cluster from one of its replicas. It implements
// [vsr.Health], and belongs to that replica's goroutine.
type Monitor struct {
	self      int
	preferred int // or -1
	replicas  []replica

	forbearance time.Duration

	now                    time.Duration
	elapsed                time.Duration // since the tick before, but at most longestTick
	outlook                vsr.Outlook
	cramped, edgesHindered bool
	own                    report
	ofPrimary              report // the latest from any primary, which may be this replica

	milestones      milestones
	lateTicks       average // the share of the time in which this process did not run
	pauses, hitches average // see hesitate
	diskLoad        average // see diskQueue
	busy            average // the share in which it was applying entries
	longBusy        average // likewise, over busyMemory
	longWork        average // workRate, with the memory of longBusy
	logRate         average // the bytes that it applies in a second
	workRate        average // and the work
	order           []int   // the replicas, best first

	quorumHesitation, quorumDiskQueue time.Duration

	history    history
	term       term // of this replica as the primary
	handovers  Handovers
	staysTo    time.Duration // until then it keeps a part that it wins in an election
	background allowance
	shortage   shortage
	churn      churn
}

// A replica is what is known of one.
type replica struct {
	vsr.Sight
	report
	Verdict
	trend    trend
	path     path
	fullLink fullLink
	delay    average       // its Awaited
	trail    average       // how many entries it is behind the end of the log
	ailingTo time.Duration // until then it is remembered as having been slow
	showing  showing

	reachedByAllAt time.Duration // when no other replica last had more edges
	losslessAt     time.Duration // when no edge last called its path lossy
	missesEdges    bool          // either was long ago
}

// longestTick bounds what one tick counts for, so that a freeze is little evidence of anything.
const longestTick = 100 * time.Millisecond

// Config says whose a Monitor is.
type Config struct {
	Index, Replicas int
	// Preferred, if set, is the replica that should lead while nothing speaks against it.
	Preferred *int
	// LeastRate is the bytes a second that background work gets, however little the primary carries.
	LeastRate int
	// Forbearance is added to the time for which a primary must be slow or unfit before it gives way.
	Forbearance time.Duration
}

// New returns a replica's monitor.
func New(config Config, now time.Duration) *Monitor {
	m := &Monitor{self: config.Index, preferred: -1, replicas: make([]replica, config.Replicas), now: now, forbearance: config.Forbearance}
	m.background.rate, m.background.credit = mostRate, mostRate*backgroundWait.Seconds()
	m.history.queuedAt, m.history.calmAt = now-calmAfter, now
	m.own.firstLaggard, m.ofPrimary.firstLaggard = -1, -1
	m.own.straggler, m.ofPrimary.straggler = -1, -1
	m.background.leastRate = float64(config.LeastRate)
	if config.Preferred != nil {
		m.preferred = *config.Preferred
	}
	for i := range m.replicas {
		m.replicas[i].Trouble = silent
		m.order = append(m.order, i)
	}
	return m
}

// Tick forms a new verdict, and may have a primary give way. Call it every few milliseconds.
func (m *Monitor) Tick(now time.Duration, r *vsr.Replica, local Local) {
	if now == m.now {
		return
	}
	m.now, m.elapsed = now, min(now-m.now, longestTick)
	m.observe(r, local)
	m.judge()
	m.recordHistory()
	m.rank()
	m.pace()
	m.shortage.profile(m)
	m.churn.note(m.outlook.View, now)
	m.considerGivingWay(r)
}

func (m *Monitor) observe(r *vsr.Replica, local Local) {
	before := m.outlook
	m.outlook = r.Outlook()
	m.milestones.note(m.outlook.Commit, m.now)
	m.cramped, m.edgesHindered = local.Cramped, local.EdgesHindered
	applying := min(1, float64(m.outlook.Applying-before.Applying)/float64(m.elapsed))
	m.busy.add(applying, m.elapsed, quickly)
	m.longBusy.add(applying, m.elapsed, busyMemory)
	m.own = report{
		linked: local.Linked, edges: min(local.Edges, mostEdges), lossy: local.Lossy, full: local.Full, crowded: local.Crowded, disk: local.Disk, starved: m.starved(before.Rest), keepsUp: m.InStep(m.self) && r.Sight(m.self).Head >= m.outlook.Commit,
		readers: local.Readers, succession: m.succession(), firstLaggard: m.firstLaggard(), linkQueue: m.linkQueue(), busy: float64(max(m.busy, m.longBusy)),
		hesitation: m.hesitate(&before), diskQueue: m.diskQueue(&before), straggler: -1,
	}
	m.logRate.add(float64(m.outlook.AppliedBytes-before.AppliedBytes)/m.elapsed.Seconds(), m.elapsed, slowly)
	work := m.outlook.AppliedBytes - before.AppliedBytes + numberWork*(m.outlook.AppliedNumbers-before.AppliedNumbers)
	m.workRate.add(float64(work)/m.elapsed.Seconds(), m.elapsed, slowly)
	m.longWork.add(float64(work)/m.elapsed.Seconds(), m.elapsed, busyMemory)
	if m.leading() {
		m.own.rate = m.measure(work)
		m.own.wait = max(0, max(local.Waiting, m.outlook.Unanswered)-m.outlook.Quickest)
	}
	for i := range m.replicas {
		p := &m.replicas[i]
		p.Sight = r.Sight(i)
		p.report = readNote(p.Note)
		p.path.observe(m.now, &p.Sight)
	}
	if m.leading() {
		m.quorumHesitation, m.quorumDiskQueue, m.own.straggler = m.watchQuorum()
	}
	m.replicas[m.self].report = m.own
	m.compareReach()
	if primary := m.outlook.Primary; primary >= 0 && m.replicas[primary].Leading {
		m.ofPrimary = m.replicas[primary].report
	}
}

func (m *Monitor) leading() bool { return m.outlook.Primary == m.self }

func (m *Monitor) quorum() int { return len(m.replicas)/2 + 1 }

// A report is what each replica tells the others, in its beats.
type report struct {
	linked, full, starved bool
	crowded               bool // it is full, and releasing log would end that
	keepsUp               bool // it is in step by its own verdict, and holds all that it knows to be committed
	readers               int
	edges                 int  // that reach it
	lossy                 bool // the path from one of them loses packets
	outnumbered           bool // those are under half as many as at some other replica; it is not sent
	disk                  Disk
	linkQueue             time.Duration // see link.go
	busy                  float64       // the share of the time in which it applies entries
	hesitation, diskQueue time.Duration // see quorum.go

	// These count only from a primary.
	rate         float64       // the work that it carries in a second
	wait         time.Duration // how much longer than its quickest commit writes wait for it
	succession   uint64        // four bits for each replica's place in the order to lead
	firstLaggard int           // or -1
	straggler    int           // likewise
}

// How well the edges reach a replica, worst first.
const (
	unreached = iota
	reachedByFew
	reached
)

// A note's last number has these, from its top:
//
//	| disk 16 | hesitation 6 | edges 10 | straggler 4 | succession 20 | flags 4 | first laggard 4 |
const (
	hesitationShift, mostHesitation, hesitationUnit = 42, 1<<6 - 1, 2 * time.Millisecond
	edgesShift, mostEdges                           = 32, 1<<10 - 1
	stragglerShift                                  = 28
)

func (r *report) reach() int {
	switch {
	case !r.linked:
		return unreached
	case r.outnumbered:
		return reachedByFew
	}
	return reached
}

// missedEdgeFor is longer than an edge takes to restart, or to link to a replica again.
const missedEdgeFor = 10 * time.Second

// lossyFor lets the edges find the paths to other replicas lossy too.
const lossyFor = 2 * time.Second

// compareReach finds the replicas that most edges cannot reach, such as those whose site has only its own edges left,
// and those that some edge has long failed to, or reaches only with losses. Gateways may know none of the other edges, or overload them.
func (m *Monitor) compareReach() {
	most := 0
	for i := range m.replicas {
		if p := &m.replicas[i]; p.Live && p.Member {
			most = max(most, p.edges)
		}
	}
	for i := range m.replicas {
		p := &m.replicas[i]
		if p.edges >= most {
			p.reachedByAllAt = m.now
		}
		if !p.lossy {
			p.losslessAt = m.now
		}
		p.outnumbered, p.missesEdges = p.edges > 0 && 2*p.edges < most, m.now-p.reachedByAllAt > missedEdgeFor
		p.missesEdges = p.missesEdges || m.now-p.losslessAt > lossyFor+m.forbearance
	}
	m.own.outnumbered = m.replicas[m.self].outnumbered
}

// Note implements [vsr.Health].
func (m *Monitor) Note() vsr.Note {
	r := &m.own
	packed := r.disk.pack() | uint64(r.edges)<<edgesShift | r.succession<<8 | uint64(r.firstLaggard+1)
	packed |= uint64(min(r.hesitation/hesitationUnit, mostHesitation))<<hesitationShift | uint64(r.straggler+1)<<stragglerShift
	if r.keepsUp {
		packed |= 1 << 7
	}
	if r.crowded {
		packed |= 1 << 6
	}
	if r.lossy {
		packed |= 1 << 5
	}
	return vsr.Note{
		Flags:   [...]bool{r.full, r.linked, r.starved},
		Numbers: [...]uint64{uint64(r.readers), uint64(r.rate), uint64(r.wait), packed},

		LinkQueue: r.linkQueue, DiskQueue: r.diskQueue, Applying: time.Duration(r.busy * float64(time.Second)),
	}
}

// ApplyingShare returns the part of the time that this replica has lately spent applying entries.
func (m *Monitor) ApplyingShare() float64 { return m.own.busy }

// SecondsToApply returns how long some log would take at the speed at which this replica has lately applied it, or +Inf if it has applied none.
func (m *Monitor) SecondsToApply(bytes, numbers int64) float64 {
	if m.longWork == 0 {
		return math.Inf(1)
	}
	return float64(bytes+numberWork*numbers) * float64(m.longBusy/m.longWork)
}

func readNote(n vsr.Note) report {
	return report{
		full: n.Flags[0], linked: n.Flags[1], starved: n.Flags[2],
		readers: int(n.Numbers[0]), rate: float64(n.Numbers[1]), wait: time.Duration(n.Numbers[2]),
		succession: n.Numbers[3] >> 8, firstLaggard: int(n.Numbers[3]&15) - 1, keepsUp: n.Numbers[3]&(1<<7) != 0,
		crowded: n.Numbers[3]&(1<<6) != 0, lossy: n.Numbers[3]&(1<<5) != 0, disk: unpackDisk(n.Numbers[3]),
		edges: int(n.Numbers[3] >> edgesShift & mostEdges), linkQueue: n.LinkQueue, diskQueue: n.DiskQueue, busy: n.Applying.Seconds(),
		hesitation: time.Duration(n.Numbers[3]>>hesitationShift&mostHesitation) * hesitationUnit, straggler: int(n.Numbers[3]>>stragglerShift&15) - 1,
	}
}

// An average follows a quantity, and forgets its past within about a span of time.
type average float64

func (a *average) add(value float64, elapsed, span time.Duration) {
	*a += (average(value) - *a) * average(elapsed) / average(elapsed+span)
}

// Averages have one of two spans.
const (
	quickly = 250 * time.Millisecond
	slowly  = time.Second
)

// A spell is for how long something has held, less the time in which it has not since.
type spell time.Duration

func (s *spell) add(holds bool, elapsed time.Duration) {
	if !holds {
		elapsed = -elapsed
	}
	*s = max(0, *s+spell(elapsed))
}

func (s spell) lasted(d time.Duration) bool { return time.Duration(s) >= d }
